# Bug 49: a leader that could not read the store never trimmed its log

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A shard's leader lost the object store, or had a slow one. Its followers sealed everything, yet it refused inserts until it was healed.

## Cause

A replica learnt the floor only by reading views from the store. A slow leader also kept being asked to write the seal files.

## Fix

Every message between a log's replicas carries the highest floor that the sender knows, so one replica with a store is enough.
The value always comes from a published view. A slow seal is hedged on another replica, as in [bug 110](bug-110-slow-index-node.md).

## Tests

`TestReplicasThatCannotReadTheStoreTrimTheirLogs` and `TestASlowSealIsHedgedBeforeTheLogsFill`. The review's cases are
`test_leader_that_cannot_reach_the_store`, `test_inserts_go_on_while_the_store_is_slow_for_a_leader` and
`test_inserts_go_on_when_one_node_loses_the_store[shard_leader]`.

## Cost

Eight bytes in each Raft message (protocol version 29). Speed was not measured.

## Review

See the [independent review](../reviews/review-of-progress.md) of these fixes.
