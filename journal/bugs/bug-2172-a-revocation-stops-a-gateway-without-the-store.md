# Bug 2172: After any revocation, a gateway without the store refuses takedowns, even a token's

State: open

Found by: an independent test of users, roles and quotas.

## How it showed

One gateway had lost the object store, and reached every other node. It served tokens and users, as it should. A role was then revoked through another gateway.
From then on it refused a token's takedowns in the oldest collection, as "changed or dropped", and an unrelated user's after 5 s each. That lasted as long as we watched, some 50 s. It did report that it was not ready.
The guide says that a gateway without the store "still serves tokens", and refuses users only if it cannot reach the shards either.

## Cause

[`RevokeAccess`](../../internal/role/gateway/access.go) raises the oldest collection's epoch, so the gateway needs the next catalog before it serves that collection or any user.
It [reads the catalog through other nodes](../../internal/cluster/serving/proxy.go) only while some collection's views are read that way, and nothing here makes that begin.

## Fix

None has been tried. Read the catalog through other nodes whenever the logs have shown a later epoch and the store does not answer.

## Tests

`test_gateway_without_the_store_takes_down_after_a_revocation` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
