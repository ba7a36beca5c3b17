# Bug 61: force-recover could not bring back a shard whose machines were all gone

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

All three machines of a shard were lost, with their addresses. `force-recover --accept-data-loss` said "no replica answers",
although the runbook promises the sealed rows back.

## Cause

The command could only force a replica that existed, and the coordinator moves no shard that lacks a majority.

## Fix

With consent, if none of the catalog's members answers, the command first gives the shard to a running stream node in the catalog: the one
with the best log, or any if there is no log. It then forces that node's replica as usual, and the coordinator replaces the other two.
The lost machines are [fenced](bug-006-second-force-recover.md) if they return.

## Tests

`test_force_recover_when_every_replica_is_gone_for_good`, on real processes, and `TestShardWithNoReplicaLeftGoesToASpare`.

## Cost

None in ordinary running.

## Review

See the [review of the log](../reviews/review-of-the-log.md).
