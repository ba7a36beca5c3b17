# Bug 238: a slow gateway delays the relistings of other gateways' clients

State: open

Found by: an independent tester of the cluster's behaviour under faults.

## How it showed

One of two gateways sent with 300 ms of delay, and ten pymilvus clients used the other. Of 210 inserts of keys that had once been deleted, 45 took about 0.63 s, for as long as the fault lasted.
With that gateway paused instead, they took 0.38 s until etcd dropped it, after about 4 s. That breaks P56 of [the promises](../../docs/promises.md). Every insert succeeded.

## Cause

Such an insert is [challenged](../../internal/role/gateway/challenge.go), to tell it from a retry. One gateway, chosen by the client's hash from all that etcd lists, keeps the records of a client's challenges.
Each operation on them waits 250 ms for that gateway before it falls back on the local table, and nothing remembers that the gateway is slow. With N gateways, one client in N is affected.

## Fix

There is none yet, and none has been tried. A gateway could pass over a peer that has lately been slow. But gateways would then disagree for longer about where a client's records are, also after the peer
had recovered, and a call whose attempts reach different gateways could be refused. These records also decide whether a write may undo a takedown, so the change needs more testing than there was time for.

Stopping the slow gateway ends the delay.

## Tests

`test_relisting_beside_a_slow_gateway` is expected to fail. It passes by luck about once in 4,000 runs, when the slow gateway keeps the records of at most one of its clients.

## Cost

None.
