# Bug 875: Replicas that are cut off from the store and the other stream nodes go on after force-recover

State: fixed

Found by: the work on [bug 572](bug-572-every-replica-cut-off-during-a-force.md), of which it is a part.

This fix has since been replaced: see [Forced recovery needs proof](../log/force-needs-proof.md). Its tests now expect the command to refuse.

## How it showed

Every replica of a shard was cut off, with a gateway, from the store, etcd and three other stream nodes. Those took the shard over, and the old replicas went on acknowledging takedowns.

## Cause

A replica that had lost the store asked only whether it heard the other voters. That was thought to be all that it could know, but a plain outage silences no other node.

## Fix

A node that has lost the store now [pings](../../internal/role/stream/unproved_force.go) the stream nodes that were alive and are not drained. It does not lead while two of them are silent, or while one is and etcd is away too.
Stopping at the first silent node would close more cases, but one failure during an outage would then stop every shard's takedowns.

## Tests

The case `running_spares` of `test_force_recover_beside_every_replica`. The cases of bug 690 show that takedowns go on without the store and etcd while no stream node is missed.

## Cost

After 8 s without the store, two such further losses stop every shard, even those that have all their replicas. They resume when the store or one of the two returns.
During an outage each stream node pings every other twice a second.

A stream node that dies while etcd is down still counts, however much later the store is lost. A partition that takes those two first and the store later looks the same, and a shard could be forced onto that node.
