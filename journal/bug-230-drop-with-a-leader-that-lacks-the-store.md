# Bug 230: a drop never ends while a shard's leader alone lacks the object store

State: open

Found by: an independent tester of the cluster's core.

## How it showed

One stream node's mount of the object store went away while it led a shard. Writes and reads went on. A drop then ended with an unknown outcome, and 45 s later the collection was still listed, with the problem `drop_stuck`.
Its name stayed taken and its files were not erased, although a majority of the shard had the store. That breaks P50 of [the promises](../docs/promises.md). No row was shown.

## Cause

Before a drop ends, each shard's unsealed deletes must be in the store. Only the leader [wrote them](../internal/stream/fence.go), and nothing makes a leader without the store hand over.

## Fix

None yet.

## Tests

`test_drop_while_the_leader_lacks_the_store`, which is expected to fail.

## Cost

None.
