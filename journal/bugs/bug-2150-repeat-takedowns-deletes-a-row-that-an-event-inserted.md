# Bug 2150: `repeat-takedowns` deletes a row that a versioned upsert has inserted since

State: open

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

In the lost interval the primary lists a key at version 1 and deletes it at version 2. The standby never has a row for it. In the new cluster an upsert at version 3 inserts the key. `repeat-takedowns` deletes that row, and does not name it. Its delete has no version, so no later event lists the key.

The promise is in standby.md: step 4 does not delete a key that has been inserted or upserted in the new cluster, but names it.

## Cause

`DeleteLost` (internal/role/gateway/promotion.go) leaves the judgement to `deleteReturned`, for which no edit is a listing, even one that has inserted its row.

## Fix

None yet. An untried one: spare and name a row that was created after the promotion, by whatever kind of write.

## Tests

`test_repeating_takedowns_spares_a_row_that_an_event_has_inserted_since`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
