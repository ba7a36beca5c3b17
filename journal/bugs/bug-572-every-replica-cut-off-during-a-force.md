# Bug 572: A shard whose replicas are all cut off goes on after force-recover

State: open

Found by: the work on [bug 131](bug-131-majority-cut-off-from-everything.md), of which it is the rest.

## How it showed, and its cause

Every replica of a shard is cut off from the store and the other nodes, but not from a gateway. After `force-recover --accept-data-loss` they go on acknowledging writes.
To them it looks like an outage of the store. A node that reaches the store between the command's two roll calls, and at no other time, can also go on for a few seconds too long.

## What is fixed

They stop if they also miss two other stream nodes, or one and etcd ([bug 875](bug-875-replicas-cut-off-from-the-cluster.md)).
Their deletes and bans are applied when they return ([bug 690](bug-690-takedowns-of-a-replaced-log.md)), and a gateway then logs the key of every insert that is not.

Those inserts are not applied, since a delete by filter or a truncate on the new side could not have found them. Nor are their rows kept for the operator, since a later delete would not erase them.

## What remains

They go on if they miss less than that, as when the new side's stream nodes were started after the cut. Until they return, the new side shows the rows that they took down.
If the new side is all new machines, the old one sees exactly what it sees in a plain outage of the store. So no rule can stop it and let takedowns go on through an outage. The runbook says to stop the missing machines first.

## Tests

The case `new_spares` of `test_force_recover_beside_every_replica` is expected to fail.
