# Bug 640: An idle shard's cut-off majority acknowledges writes after force-recover

State: open

Found by: an independent test of the core.

## How it showed

Two replicas of an idle collection and a gateway were cut off from the other nodes, etcd and the store. `force-recover --accept-data-loss` succeeded.
The old side then acknowledged a write, which was lost when the cut healed. That happened to an insert and to a takedown. With the same cut, a collection in use loses no such write.

## Likely cause

The fix of bug 131 has a leader step down once a follower has been `quiet` for 3 s (`mayBeLeftBehind`). A shard that has quiesced does not tick, so that count stands still.
Without etcd nothing wakes it. The first call does, and the leader then has 3 s more.

## Tests

`test_force_recover_beside_an_idle_majority`.
