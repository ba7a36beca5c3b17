# Bug 646: A slow gateway that starts without etcd writes rows that have already expired

State: fixed

Found by: an independent test of the core.

## How it showed

The meta node was down, and a gateway restarted with its clock an hour slow. Under a TTL of 10 minutes it acknowledged an insert that the other gateway never returned. With etcd up, the row lives.

## Cause

`clockVoters` lists the members in etcd, so this gateway has no voters and stamps rows by its own clock. Since the fix of bug 450, the logs' time is no floor for a stamp.

## Fix

A gateway that knows of no stream node asks those on which the catalog puts logs. If most are silent, the fix of bug 726 applies.

## Tests

`test_slow_gateway_restarts_without_etcd`.
