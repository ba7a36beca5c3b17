# Bug 881: one token's slow readers got every other's large results refused

State: fixed

Found by: an independent reading of the project's records (K28).

## How it showed

With 17 replies of 60 MiB being read at 1 MiB a second, a gateway refused any result of over a few MiB, whoever asked for it.

## Cause

A reply was evicted only once it had stalled, and nothing limited one token's part of the budget for results.

## Fix

A large result that would be refused now [evicts](../../internal/cluster/admission/budget.go) the large replies of a token that has over half of the budget, unless its own token would have that much too.
A fixed share for each token was not chosen, since it would refuse a lone client's results while the memory was free.

Clients with the same token, or in a cluster without tokens, still share one fate. So do the others when several tokens fill the budget between them.

## Tests

`TestOneTokensSlowReadersLeaveRoomForAnothersResults`.

## Cost

An evicted reply closes its connection, and so fails that client's other calls on it.
