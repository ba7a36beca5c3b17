# Bug 2161: A resent grant undoes a revocation that used other words

State: fixed

Found by: an independent test of users, roles and quotas.

## How it showed

A grant on an alias applied, and its reply was lost. It was revoked by the collection's own name, which is what `describe_role` shows, and the user was refused. The SDK then resent the grant, and she could read again.
A resent `grant_role` also gave the role `admin` to a new user who had the name of a dropped one.

## Cause

[`addAccess`](../../internal/api/milvus/users.go) looks only for removals of its own subject, which is made of the request's words.

## Fix

A grant is checked against the revocations of its scope, however they were spelt, and against the drops of the user or role that it names. Bugs 2201 and 2202 corrected the first version of this.

A revocation now takes two of the catalog's 256 records of drops.

## Tests

`test_resent_grant_undoes_no_revocation` and `test_resent_grant_spares_a_dropped_users_namesake` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
