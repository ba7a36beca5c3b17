# Bug 230: a drop never ended while a shard's leader alone lacked the object store

State: fixed

Found by: an independent tester of the cluster's core.

## How it showed

One stream node's mount of the object store went away while it led a shard. Writes and reads went on. A drop then ended with an unknown outcome, and 45 s later the collection was still listed, with the problem `drop_stuck`.
Its name stayed taken and its files were not erased, although a majority of the shard had the store. That breaks P50 of [the promises](../../test/promises/promises.md). No row was shown.

## Cause

Before a drop ends, each shard's unsealed deletes must be in the store. Only the leader [wrote them](../../internal/role/stream/fence.go), and nothing makes a leader without the store hand over.

## Fix

If the leader's write fails, or has not ended after 2 s, it asks the other replicas to make the same write, and the first success counts. It does so only once the drop is committed and binds every gateway.
A replica first waits until it has applied the log as far as the leader had, so it has every delete. The files could already be written more than once, by repeated calls and by successive leaders. No lead changes hands.

## Tests

`test_drop_while_the_leader_lacks_the_store`, and `TestAFollowerRecordsTheLastDeletesOfADrop`.

## Cost

A new call between stream nodes (protocol version 32). While the store is slow for every node, each replica writes a dropped shard's last deletes, and not just the leader.
