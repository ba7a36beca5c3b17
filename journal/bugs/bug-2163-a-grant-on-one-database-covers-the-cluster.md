# Bug 2163: The first version of a grant widens one database to the cluster

State: open

Found by: an independent test of users, roles and quotas.

## How it showed

`grant_privilege(role, "Global", "RenameCollection", "*", db_name="hers")` succeeded, though `grant_privilege_v2` refuses it. The user renamed another database's collection into hers, and read its rows.

## Cause

[`operatePrivilege`](../../internal/api/milvus/grants.go) replaces the database with `*` for every privilege of the cluster, whichever database was named.

## Fix

None has been tried. Refuse such a grant if it names any database but the default one, which older SDKs send by themselves.

## Tests

`test_grant_on_one_database_gives_nothing_in_another` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
