# Bug 330: A row whose `collection.ttl.seconds` ends during a backfill shows again at the switch

State: fixed

Found by: an independent reading of the project's records (K3).

## How it showed, and its cause

Under `collection.ttl.seconds`, a row that expires during a backfill shows again at the switch.

## Fix

A copy keeps its original's time of writing. The switch gives that time to a plain upsert too, and deletes the rows whose originals have expired. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_K3_row_that_expires_during_a_backfill` and `test_a_backfill_that_drops_its_condition`.
