# Bug 333: a row that was renewed at its last moment was lost in a change of model

State: fixed

Found by: an [independent review](../reviews/review-of-fixes-and-the-audit-log.md). No release had it.

## How it showed

During a backfill, an auction was extended just before its `ttl_field` passed. Its copy reached the new collection just after, and was skipped, as was every later one. The row was missing after the switch.

## Cause

The earlier copy had expired by its own time, and an edit takes an expired row as deleted ([bug 315](bug-315-old-version-over-an-expired-row.md)).

## Fix

A copy may replace an expired one if its original is live, and has that version or a later one. The successor's purge runs an hour late while it is being filled, so that no delete is in the way.
Under a `ttl_field` too, each batch of copies now costs a Strong read of the old collection.

A copy that is under way both when its row's old time ends and when the alias is switched was still skipped, until the fix of [bug 352](bug-352-renewal-across-a-switch.md).

## Tests

`TestNamesThatMove/a_copy_is_renewed_with_its_original`, and `TestACopyLivesAsLongAsItsOriginal` in internal/role/gateway.
