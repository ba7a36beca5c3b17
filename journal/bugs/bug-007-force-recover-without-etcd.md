# Bug 7: force-recover refused, or forgot takedowns, when etcd had no majority

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Two machines of three were lost, and etcd's majority with them. force-recover refused, saying that the dead nodes were running.
After a restart of the survivor it ran, but did not apply the deletes that the gateways had seen, and a row came back.

## Cause

It took the list of nodes from etcd. Without a majority that list is frozen, and after a restart it is empty. It also ignored, and did
not mention, any gateway that took more than 2 s to answer.

## Fix

Before it acts on a shard, the command holds a roll call through the object store (`cluster/rollcall.go`). Every stream node and gateway
looks for one every 1.5 s, and answers with its name, address and roles. A node is running if it answers, or if etcd says so and this
node's own lease in etcd is in force. A gateway that is running must be consulted, and gets 15 s. Those that have stopped are named in the output.

Taking every node that cannot be reached for dead would have been simpler. But a node that is merely cut off would then fence a working majority.

## Tests

`TestRollCallFindsOnlyTheNodesThatAnswerIt` and `TestFrozenListOfMembersProvesNobodyAlive`. On real processes:
`test_force_recover_without_etcd`, `test_force_recover_without_etcd_keeps_takedowns`,
`test_force_recover_after_a_restart_without_etcd_asks_slow_gateways` and `test_force_recover_on_a_node_that_is_cut_off`.

## Cost

Each stream node and gateway lists one empty folder of the store every 1.5 s. A recovery takes 3.5 s longer. A gateway that is running and
cannot be consulted now holds it up. A gateway that is paused, or has lost the store, is not known at all to a node that restarted without etcd.
The command then still says truly from what time on writes may be lost.

At first the command restored the logs, and not etcd. On three machines with every role, writes worked 6 s after it was run on the last one. Reads of a region
whose copies were both lost were refused until the other two had been replaced, since only a coordinator places regions. That was [bug 130](bug-130-reads-without-a-coordinator.md).

## Review

See the [review of the log](../reviews/review-of-the-log.md).
