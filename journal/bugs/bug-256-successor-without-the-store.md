# Bug 256: a spare that lacks the object store is chosen as a successor, and never joins

State: open

Found by: an independent tester of the fixes of bugs 230 to 237.

## How it showed

With five stream nodes, one of the two spares lost its mount of the object store, and a follower was killed. The catalog listed that spare, which reported `log_not_open`.
The shard still had two copies 50 s later, while the healthy spare was idle. That breaks P63 of [the promises](../../docs/promises.md), and P92 in a drain. No data was lost.

## Cause

[The planner](../../internal/role/coordinator/planner/replicas.go) knows nothing of a node's store when it chooses a successor, and does not replace one that is alive but has not joined.
Since the fix of [bug 237](bug-237-drain-runs-ahead-of-the-log.md), such a successor also holds up the drain of any of the shard's voters, which the tester confirmed. Draining the successor itself does not wait.

## Fix

None was attempted. A time limit on joining would also replace a successor that is only slow to copy a large log, and would do so again and again while the store is down for every node.
Stream nodes should instead tell the coordinator whether they can read the store. Until then, mend the successor's store, or stop or drain that node.

## Tests

`test_dead_replica_is_replaced_while_one_spare_lacks_the_store`, which is expected to fail.

## Cost

None.
