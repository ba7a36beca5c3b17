# Bug 124: a resent insert brings a row into a collection that was created anew

State: fixed

Found by: the work on the retry guard.

## How it showed

A row was taken down, and its collection was dropped and created again. pymilvus then resent the row's insert, which applied to the new collection.

## Cause

The new log had no tombstones, and a call's fingerprint depended on the collection's ID. Only a restored collection had a low-water mark that said so ([bug 34](bug-034-retry-across-a-restore.md)).

## Fix

A collection inherits the deletes and calls of those that had its name, from the [record of last writes](../log/record-of-last-writes.md), and a fingerprint depends on the name.
A load is challenged only if it has a key that was deleted there. With auto IDs, it is challenged if it repeats a call that some delete followed.

## Tests

`test_resent_insert_into_a_collection_that_was_made_anew`, `test_only_keys_that_were_taken_down_are_challenged`, `TestARetryIntoALaterCollectionOfTheSameName` and `TestALaterCollectionInheritsDeletesAndCalls`.

## Cost

The digests of a dropped collection's deletes and calls stay in the store. Fingerprints changed, so a call that applied before the upgrade is not recognised after it, though its keys' tombstones are.

## Review

See the [independent review](../log/record-of-last-writes.md#review) of this fix.
