# Bug 820: force-recover waits 52 s and fails if a collection is dropped while it runs

State: fixed

Found by: an independent test of the core.

## How it showed

In the profile `bans-operations` with seed 466629, the command resumed every shard within seconds, but failed about 52 s after its start. A collection had been dropped meanwhile. The next run succeeded, and no answer was wrong.
That breaks P57, as the promise check judges it.

## Cause

`shardRecovery.run` takes the drop for an obstacle, and looks again until `recoverTimeout`. A recovery of etcd would wait as long.

## Fix

The work on a shard ends once the catalog says that its collection has gone. One that is still being dropped is recovered, since its drop needs a leader.

## Tests

`test_force_recover_ends_though_a_collection_is_dropped`.

## Cost

None.
