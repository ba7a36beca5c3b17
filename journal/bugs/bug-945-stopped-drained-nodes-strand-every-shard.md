# Bug 945: Stopping two drained stream nodes stops every shard during an outage of the store

State: open

Found by: an independent test of the fixes of recovery.

## How it showed

Two of five stream nodes were drained. The store failed for every node, and those two were stopped politely.
After 8 s a shard that had all three replicas took no delete. 0f898bb2 takes it. That breaks P92, P58 and, for a ban, P104.
It also happens if they were stopped 2 s before the outage began.

## Likely cause

`watchForStranding`, from the fix of bug 875, counts every stream node that was lately alive. That includes one that was drained and left politely.

## Tests

`test_takedown_in_an_outage_after_drained_nodes_stop`. Its control stops one node.
