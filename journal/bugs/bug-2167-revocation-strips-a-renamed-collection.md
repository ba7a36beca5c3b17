# Bug 2167: Revoking on one collection also revokes on another that once had its name

State: fixed

Found by: an independent test of users, roles and quotas.

## How it showed

A role was granted `Delete` on `next`, which was renamed to `listings`. Another `next` was made, granted on and revoked on. The role's takedowns in `listings` were then refused, though a grant should follow its collection.

## Cause

[`Revoke`](../../internal/storage/catalog/access.go) also removes every grant that was made by that name, whatever the name means now.

## Fix

Once a collection's own name is granted on, that name no longer stands for the grant on an earlier collection. An alias still stands for every grant that was made by it. Bug 2203 corrected the first version of this.

It costs nothing.

## Tests

`test_revocation_on_one_collection_spares_another` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
