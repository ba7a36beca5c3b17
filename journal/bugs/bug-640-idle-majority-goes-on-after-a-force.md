# Bug 640: An idle shard's cut-off majority acknowledges writes after force-recover

State: fixed

Found by: an independent test of the core.

## How it showed

Two replicas of an idle collection and a gateway were cut off from the other nodes, etcd and the store. `force-recover --accept-data-loss` succeeded.
The old side then acknowledged a write, which was lost when the cut healed. That happened to an insert and to a takedown. With the same cut, a collection in use loses no such write.

## Cause

The fix of bug 131 has a leader step down once a follower has been `quiet` for 3 s (`mayBeLeftBehind`). A shard that has quiesced does not tick, so that count stands still.
Without etcd nothing wakes it. The first call does, and the leader then has 3 s more.

## Fix

A node [wakes](../../internal/role/stream/runner.go) its replicas once it has lacked the store for 4 s, and keeps them awake. When it is cut off, 4 s later, they know whom they hear.
Making an idle leader step down instead would cost an election in every outage of the store.

## Cost

Idle shards send heartbeats while the store is out.

## Tests

`test_force_recover_beside_an_idle_majority`.
