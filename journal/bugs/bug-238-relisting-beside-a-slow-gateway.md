# Bug 238: a slow gateway delays the relistings of other gateways' clients

State: fixed

Found by: an independent tester of the cluster's behaviour under faults.

## How it showed

One of two gateways sent with 300 ms of delay, and ten pymilvus clients used the other. Of 210 inserts of keys that had once been deleted, 45 took about 0.63 s, for as long as the fault lasted.
With that gateway paused instead, they took 0.38 s until etcd dropped it, after about 4 s. That breaks P56 of [the promises](../../test/promises/promises.md). Every insert succeeded.

## Cause

Such an insert is [challenged](../../internal/role/gateway/challenge.go), to tell it from a retry. One gateway, chosen by the client's hash from all that etcd lists, keeps the records of a client's challenges.
Each operation on them waits 250 ms for that gateway before it falls back on the local table, and nothing remembers that the gateway is slow. With N gateways, one client in N is affected.

## Fix

A gateway passes over a client's home while the health tracker finds it slow, as in [bug 239](bug-239-iterator-beside-a-slow-gateway.md), and keeps the records itself, as it does when the home is dead.
A request whose records it has already lodged at the home goes on there, since a call whose record is lost may be refused. A lost record never lets a retry pass.

The 10 ms by which a query node counts as slow was rejected as the limit. A busy machine reaches that, and its clients' records would then move back and forth.

## Tests

`test_relisting_beside_a_slow_gateway`.

## Cost

The first call that meets the slow gateway still waits. While gateways disagree about a home, a new call whose attempts reach different ones can be refused, as it can when a gateway dies.
