# Bug 124: a resent insert brings a row into a collection that was created anew

State: open

## How it showed

A row was taken down, and its collection was dropped and created again. pymilvus then resent the row's insert, which applied to the new collection.

## Cause

The new log has no tombstones. Only a restored collection has a low-water mark that says so ([bug 34](bug-034-retry-across-a-restore.md)).

## Fix

None yet. The same mark would stop it, but pymilvus writes after every drop and create would then be challenged. Loads would be sent several
times, and the largest batches would fail. Carrying the old log's tables over to the new one would cost ordinary work nothing.

## Tests

`test_resent_insert_into_a_collection_that_was_made_anew` is expected to fail.

## Cost

None.

## Review

An independent review found no simple fix. The mark would widen [bug 137](bug-137-honest-calls-fail-the-challenge.md) to every load into a name that was dropped.
`MilvusClient` does send the old schema's timestamp, but it sends the rows again at once when that is refused, and the ORM's column inserts send none.
