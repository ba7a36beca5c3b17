# Bug 752: a takedown of a key with a further condition silently misses a row that has moved

State: fixed

Found by: an independent test of the fix of bug 489.

## How it showed

A row was inserted into `uk`, and upserted with no partition. A delete of `id in [7] and seller == 3` in `uk` succeeded, and the row still showed. With `id in [7]` alone, the delete fails and says why.

## Cause

`checkMovedKeys` asked whether the keys were all that the filter tested.

## Fix

It asks whether the filter lists keys. The delete fails only if the row in `_default` passes the whole filter.

## Tests

`test_takedown_of_a_moved_key_with_a_further_condition`.

## Cost

One more read for such a delete.
