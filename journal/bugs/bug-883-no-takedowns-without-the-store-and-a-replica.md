# Bug 883: a shard refuses takedowns while the store and one replica are both down

State: fixed

Found by: an independent reading of the project's records (K24).

## How it showed

The store failed and a follower was killed. Some seconds later a delete was refused with "has no leader", although two replicas were up.

## Cause

This is the cost of the fix of [bug 131](bug-131-majority-cut-off-from-everything.md). Those two cannot tell this from being cut off while the third is forced to go on alone, after which their writes would be lost.

## Fix

The command now refuses to force past silent replicas, so these go on. See [Forced recovery needs proof](../log/force-needs-proof.md).

We first thought of letting them go on taking only deletes, since a returning replica hands those over. But the other side would show the rows after the takedown was acknowledged, which is worse than a refusal.

K24 also says that a replica restarts only while both others answer, and takes no rows as leader until it has read its bans. Those guard against an old disk and a banned row, and we left them as they are.

## Tests

`test_takedown_during_an_outage_of_the_store`.

## Cost

The refusal remains until the cluster version is raised to 36, since an older node can force without proof.
