# Bug 572: A shard whose replicas are all cut off goes on after force-recover

State: open

Found by: the work on [bug 131](bug-131-majority-cut-off-from-everything.md), of which it is the rest.

## How it showed, and its cause

Every replica of a shard is cut off from the store and the other nodes, but not from a gateway. After `force-recover --accept-data-loss` they go on acknowledging writes.
To them it looks like an outage of the store. A node that reaches the store between the command's two roll calls, and at no other time, can also go on for a few seconds too long.

## Fix

Their deletes and bans are now applied when they return ([bug 690](bug-690-takedowns-of-a-replaced-log.md)). Until then the other side shows those rows, and their inserts are lost for good.

No message crosses the cut, so they could stop only if every outage of the store stopped takedowns. The runbook says to stop the missing machines first.

## Tests

`test_force_recover_beside_every_replica`, which is expected to fail. It now reads before the cut is healed.
