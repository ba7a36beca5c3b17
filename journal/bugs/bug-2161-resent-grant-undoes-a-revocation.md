# Bug 2161: A resent grant undoes a revocation that used other words

State: open

Found by: an independent test of users, roles and quotas.

## How it showed

A grant on an alias applied, and its reply was lost. It was revoked by the collection's own name, which is what `describe_role` shows, and the user was refused. The SDK then resent the grant, and she could read again.
A resent `grant_role` also gave the role `admin` to a new user who had the name of a dropped one.

## Cause

[`addAccess`](../../internal/api/milvus/users.go) looks only for removals of its own subject, which is made of the request's words.

## Fix

None has been tried. Name a grant's subject by its scope too, and look for drops of its user and its role.

## Tests

`test_resent_grant_undoes_no_revocation` and `test_resent_grant_spares_a_dropped_users_namesake` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
