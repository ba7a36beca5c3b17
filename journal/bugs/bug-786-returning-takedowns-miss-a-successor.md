# Bug 786: a returning replica's takedowns miss the collection's successor

State: fixed

Found by: an independent reading of the fix of bug 690.

## How it showed

Cut-off replicas acknowledged deletes and a ban after `force-recover --accept-data-loss`. The new side copied those rows to a successor, and switched to it. The replicas returned, and the rows still showed.

## Cause

Only a write that is sent to a name is forwarded, and these are sent to a collection's ID.

## Fix

The gateway [forwards](../../internal/role/gateway/superseded.go) each write once the old collection has judged it. Bans always apply. A delete applies if the original is gone, unless its key has changed in the successor since the switch.

## Limits

A delete reaches only the direct successor, and only while the old collection exists. After a switch that preceded the recovery, a key that the successor cannot check is [spared and logged](../log/returned-deletes.md).

## Tests

`test_takedowns_of_a_returning_replica_reach_the_successor`.
