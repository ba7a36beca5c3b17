# Bug 256: a spare that lacks the object store is chosen as a successor, and never joins

State: fixed

Found by: an independent tester of the fixes of bugs 230 to 237.

## How it showed

With five stream nodes, one of the two spares lost its mount of the object store, and a follower was killed. The catalog listed that spare, which reported `log_not_open`.
The shard still had two copies 50 s later, while the healthy spare was idle. That breaks P63 of [the promises](../../test/promises/promises.md), and P92 in a drain. No data was lost.

## Cause

[The planner](../../internal/role/coordinator/planner/replicas.go) knows nothing of a node's store when it chooses a successor, and does not replace one that is alive but has not joined.
Since the fix of [bug 237](bug-237-drain-runs-ahead-of-the-log.md), such a successor also holds up the drain of any of the shard's voters, which the tester confirmed. Draining the successor itself does not wait.

## Fix

The planner [passes over](../../internal/role/coordinator/planner/storeless.go) a spare that reports 10 s without the store, provided that another spare has it. It also replaces such a node if it was chosen and has not joined.
A time limit on joining was rejected. It would also replace a successor that is only slow to copy a large log, again and again while the store is down for every node.

## Tests

`test_dead_replica_is_replaced_while_one_spare_lacks_the_store` and `TestOnlyANodeThatAloneLacksTheStoreIsRelieved`.

## Cost

None.
