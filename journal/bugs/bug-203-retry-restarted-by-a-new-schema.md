# Bug 203: a retry into a collection that was created anew became a new call, and undid a takedown

State: fixed

Found by: an independent tester of the clients.

## How it showed

A Node insert applied, its reply was lost, and its row was taken down. The collection was dropped, and created or restored under its name. The SDK resent the insert, and the row came back. So did a pymilvus insert with a retry ID.
The fixes of [bug 34](bug-034-retry-across-a-restore.md) and [bug 124](bug-124-retry-into-a-new-collection.md) had covered only pymilvus without one.

## Cause

The gateway answered the retry with a schema mismatch before any guard had seen it. The Node and Go SDKs then make a new call by themselves, with a new send time and no count of attempts. A new log also has none of the old one's retry IDs.

## Fix

If an attempt with an old schema may be a retry, or was held up for over 200 ms, its keys are first put to the shards as a dry run, under its own guard. It is told of the mismatch only if that passes, and otherwise gets an unknown outcome.
A shard dates inherited deletes before its log's first entry, which may be 200 ms too early, so the guard allows 250 ms for that. The first form of the fix did not, and failed half of its runs.

Tidewater's own client and REST send no schema. They are covered by their send time, and by the fix of [bug 235](bug-235-retry-id-across-a-recovery.md).

## Tests

`test_resent_insert_after_a_drop`. The Go SDK takes the same path, and was not run.

## Cost

One more round trip to the shards for such an attempt. A new Node call with an old schema that takes over 17 ms to arrive fails once if it lists a key that was deleted in the last 250 ms.
