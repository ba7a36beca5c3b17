# Bug 280: pages of a search repeated and skipped sealed rows with equal scores

State: fixed

Found by: an independent review of ef1d3e8.

## How it showed

Of 8,000 sealed rows, 200 had one vector. Ten pages of 20 showed 139 of them. `page_retain_order` was accepted and ignored.

## Cause

The index cut its result without knowing keys, pruned rows that tied with its limit, and scored copies in different cells differently.

## Fix

Ties go to the lower key at every cut, and the copies of a vector get one score. `page_retain_order` makes a search exact. See [one order for equal scores](../search/equal-scores.md).

## Tests

`TestRowsWithEqualScoresAreOrderedByKeyAtEveryLimit`, `TestTheCopiesWithTheLowestKeysAreFoundFromAnyQuery`, `TestOneCellOfCopiesLeadsToAllTheOthers` and `TestPageRetainOrderMakesASearchExact`.

## Cost

Four bytes of memory for each copy of a sealed row, and about 1 µs for each node that a search visits. A search with `page_retain_order` is as slow as an exact one.
