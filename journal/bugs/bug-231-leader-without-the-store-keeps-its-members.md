# Bug 231: a leader that alone lacks the object store never changes its shard's members

State: fixed

Found by: an independent tester of the cluster's core.

## How it showed

With four stream nodes, the leader's mount of the object store went away and a follower was killed. The spare had not joined 40 s later, so the shard ran on two copies. A drain of such a leader did nothing either.
In both cases `tidewater status` listed the spare among the replicas, because it shows the members that the catalog wants. That breaks P63 and P92 of [the promises](../../test/promises/promises.md). No data was lost, and the node did report its store's error.

## Cause

Only the leader [changes the members](../../internal/storage/raftlog/members.go), and it takes the wanted ones from its own copy of the catalog, which is in the store. It must also record the present members in the store before it removes one.
The followers know the new catalog, but tell the leader only the floor, as in [bug 49](bug-049-leader-without-store.md).

## Fix

Each stream node's report says for how long it has been unable to read the store. After 10 s, if its log's voters differ from the catalog's members,
the coordinator [moves its lead](../../internal/role/coordinator/planner/storeless.go) to a member whose reads have been prompt for three surveys. The balancing of leads gives it none back meanwhile.
No lead moves while the store is down or slow for every node, or while there is no change to make.

## Tests

`test_dead_replica_is_replaced_while_the_leader_lacks_the_store`, `test_drain_of_a_leader_that_lacks_the_store` and `TestOnlyANodeThatAloneLacksTheStoreIsRelieved`.

## Cost

One hand-over for each such shard.
