# Bug 323: a shard that had quiesced never mended a replica that lost its disk

State: fixed

Found by: an independent review of durability and erasure. It was never released.

## How it showed

A stream node was killed, and restarted at once with an empty folder. It stayed unready, and its idle shards had only two replicas, until somebody called each collection.
A second such loss would have cost those shards their majority.

## Cause

A replica that is not a member sent nothing, and waited for the leader's heartbeat. A quiet leader sends none. The node was back before etcd took it for dead, so nothing else woke the shard.

## Fix

A wanted replica that is not a member, and that nobody has called for half a second, greets its peers. Any message wakes them.

## Tests

`TestAQuietShardMendsAReplicaThatLostItsDisk`, in internal/lab/sim.
