# Bug 357: a query that chose its keys first could return the sealed version of a replaced row

State: fixed

Found by: reading. It was not seen on a cluster. A query takes that path when unsealed changes hide most of its first answer.

## Cause

A query without a vector may ask the query nodes for keys alone, merge those with the growing rows, and then fetch the rest of each sealed row. The mask tells it which rows are sealed.
If the mirrors were trimmed past the view between the merge and that look, a growing row seemed sealed. A new key then failed the attempt, but a replaced one got its old fields and vector.

## Fix

The query checks that the mirrors are intact after its last look at the mask, and otherwise starts again.

## Tests

`TestAScanThatChoseItsKeysStartsAgainAfterATrim` trims the mirror at that point.
