# Bug 752: a takedown of a key with a further condition silently misses a row that has moved

State: open

Found by: an independent test of the fix of bug 489.

## How it showed

A row was inserted into `uk`, and upserted with no partition. A delete of `id in [7] and seller == 3` in `uk` succeeded, and the row still showed. With `id in [7]` alone, the delete fails and says why.

## Likely cause

`checkMovedKeys` asks whether the keys are all that the filter tests, which is the third result of `Expr.Keys`. It should ask whether the filter lists keys.

## Tests

`test_takedown_of_a_moved_key_with_a_further_condition`, which is expected to fail.
