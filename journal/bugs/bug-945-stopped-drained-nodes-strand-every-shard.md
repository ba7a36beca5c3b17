# Bug 945: Stopping two drained stream nodes stops every shard during an outage of the store

State: fixed

Found by: an independent test of the fixes of recovery.

## How it showed

Two of five stream nodes were drained. The store failed for every node, and those two were stopped politely.
After 8 s a shard that had all three replicas took no delete. 0f898bb2 takes it. That breaks P92, P58 and, for a ban, P104.
It also happens if they were stopped 2 s before the outage began.

## Cause

`watchForStranding`, from the fix of bug 875, counted every stream node that was lately alive. That included one that was drained and left politely.

## Fix

A drained node no longer counts as a loss, since force-recover starts no log there. One that is stopped without a drain still counts, since it could be started again beyond a partition.

## Tests

`test_takedown_in_an_outage_after_drained_nodes_stop`. Its control stops one node.

## Cost

If drained nodes are put back in use beyond a partition, and a shard is forced onto them, its old replicas go on. That is [bug 572](bug-572-every-replica-cut-off-during-a-force.md), as with new nodes.
