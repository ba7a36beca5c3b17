# Bug 212: one bad folder stopped the repair of its node's other shards

State: fixed

Found by: an independent tester of the recent fixes.

## How it showed

A stream node had a file in place of one shard's folder, and its replica of a second shard worked. Another replica of the second shard died. That shard took writes and had two spare nodes,
but its dead replica was never replaced, which broke P63 of [the promises](../../test/promises/promises.md). With one spare, the spare took the place of the working replica, and the dead one stayed. 624ed7e replaced it in 5 s.

## Cause

Since [bug 189](bug-189-folder-that-cannot-be-listed.md), one bad folder has its node listed as having a failed disk. The planner counted such a node as dead for every shard, so it saw no majority
that could change the second shard's members. It also took the members that had to leave in the catalog's order, whether they worked or not.

## Fix

The [planner](../../internal/role/coordinator/planner/replicas.go) now uses what each node already reports about each replica. One that serves, votes and can write its log counts towards its shard's majority, even if
its node is listed. It is still moved, but only once all of the shard's other replicas work, so a dead or silent one gets the spare first.

The problem `log_disk_failed` no longer says that a node with a bad folder acknowledges no writes.

## Tests

`test_dead_replica_is_replaced_beside_a_node_with_one_bad_folder`, which fails at b67bba4, and `TestAReplicaThatWorksOnAFailedDiskVotesAndMovesLast`.

## Cost

A replica that works stays on a listed node while another of its shard's replicas does not work, unless the node is drained. If the only spare has already taken its place when another replica dies,
the shard has two working replicas until the folder is repaired or a node is added.
