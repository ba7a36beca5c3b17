# Bug 785: a replica takes the floor of a peer from a later epoch

State: fixed

Found by: an independent reading of the fix of bug 690. It was not shown on a real cluster.

## Cause

Every message between replicas carries its sender's floor, and the receiver trimmed its writes to it. A log that was forced to go on has not sealed the old log's writes.
So a message that came before the greeting of the new epoch could trim takedowns that the returning replica had yet to save.

## Fix

A [replica](../../internal/role/stream/shard/replica.go) ignores the floor in a message from a later epoch. `ownFloor` would not do, since it knows of that epoch only from the store.

## Cost

A message that raises the floor is decoded twice.

## Tests

`TestAReplicaTakesNoFloorFromALaterEpoch`.
