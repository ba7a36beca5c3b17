# Bug 646: A slow gateway that starts without etcd writes rows that have already expired

State: open

Found by: an independent test of the core.

## How it showed

The meta node was down, and a gateway restarted with its clock an hour slow. Under a TTL of 10 minutes it acknowledged an insert that the other gateway never returned. With etcd up, the row lives.

## Likely cause

`clockVoters` lists the members in etcd, so this gateway has no voters and stamps rows by its own clock. Since the fix of bug 450, the logs' time is no floor for a stamp.

## Tests

`test_slow_gateway_restarts_without_etcd`.
