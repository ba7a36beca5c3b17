# Bug 2163: The first version of a grant widens one database to the cluster

State: fixed

Found by: an independent test of users, roles and quotas.

## How it showed

`grant_privilege(role, "Global", "RenameCollection", "*", db_name="hers")` succeeded, though `grant_privilege_v2` refuses it. The user renamed another database's collection into hers, and read its rows.

## Cause

[`operatePrivilege`](../../internal/api/milvus/grants.go) replaces the database with `*` for every privilege of the cluster, whichever database was named.

## Fix

The first version of the call refuses a privilege of the whole cluster beside any database but `default` or `*`. SDKs send `default` unasked.

A script that gave another name must give `*`.

## Tests

`test_grant_on_one_database_gives_nothing_in_another` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
