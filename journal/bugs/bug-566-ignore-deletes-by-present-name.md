# Bug 566: `--ignore-deletes-in` misses a copy that is named by an alias, or was renamed

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

`--ignore-deletes-in` with a copy's new name, or its alias, held the rows all the same.

## Cause

It compared only the name under which each delete had been recorded.

## Fix

It also compares the names that the collection has now.

## Tests

The case of bug 566 in `test_operators_names_finds.py`.

## Cost

None.
