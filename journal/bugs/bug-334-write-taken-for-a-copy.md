# Bug 334: a write after a change of model could make its row expire at once

State: fixed

Found by: an [independent review](../reviews/review-of-fixes-and-the-audit-log.md) of the fixes of bugs 329 and 330. No release had it. It was a bug of [a design that stayed in history](../api/copies-owed-at-a-switch.md), and the code and tests named here are in e5c8c0f2.

## How it showed

The old collection kept a second alias after the switch. Under `collection.ttl.seconds`, a row was kept alive in the new one by conditional upserts. Once its original had expired, the next upsert was acknowledged and the row vanished.
An application that moves to the new collection by name, with no alias, would meet the same.

The other way round, an older pymilvus could still backfill without its condition through an alias of the new collection.

## Cause

A backfill is taken to last until the old collection has no alias, and every write until then got an expired original's time of writing, whatever its version.

## Fix

A write under a name that has passed from the old collection is no copy, and one under any other name may be. Nor is a write a copy if it is newer than the original and finds its row alive.

## Tests

`TestACopyLivesAsLongAsItsOriginal`, in internal/role/gateway, and `test_a_backfill_by_an_sdk_that_drops_its_condition`.
