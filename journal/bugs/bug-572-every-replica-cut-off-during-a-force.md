# Bug 572: A shard whose replicas are all cut off goes on after force-recover

State: fixed

Found by: the work on [bug 131](bug-131-majority-cut-off-from-everything.md), of which it is the rest.

## How it showed, and its cause

Every replica of a shard is cut off from the store and the other nodes, but not from a gateway. After `force-recover --accept-data-loss` they go on acknowledging writes.
To them it looks like an outage of the store. A node that reaches the store between the command's two roll calls, and at no other time, can also go on for a few seconds too long.

## The first, partial fix

They stopped if they also miss two other stream nodes, or one and etcd ([bug 875](bug-875-replicas-cut-off-from-the-cluster.md)).
Their deletes and bans are applied when they return ([bug 690](bug-690-takedowns-of-a-replaced-log.md)), and a gateway then logs the key of every insert that is not.

Those inserts are not applied, since a delete by filter or a truncate on the new side could not have found them. Nor are their rows kept for the operator, since a later delete would not erase them.

## What remained

They went on if they miss less than that, as when the new side's stream nodes were started after the cut. Until they return, the new side shows the rows that they took down.
If the new side is all new machines, the old one sees exactly what it sees in a plain outage of the store. So no rule can stop it and let takedowns go on through an outage. The runbook says to stop the missing machines first.

## Fix

No rule on the old side can do it, but the command can. It now refuses while a replica is merely silent. See [Forced recovery needs proof](../log/force-needs-proof.md).
The old behaviour is left only to an operator who states, falsely, that the machines are destroyed.

## Tests

Both cases of `test_force_recover_beside_every_replica`, and `test_each_silent_replica_needs_its_own_proof`.
