# Bug 2168: A user reads a live collection's bans by creating one under its old name

State: fixed

Found by: an independent test of users, roles and quotas.

## How it showed

A collection was renamed into another database. A user with rights only in the first database created one under the freed name, and listed the other's earlier bans, with their keys, reasons and callers. The guide exempts only a dropped collection.

## Cause

[`create`](../../internal/role/gateway/catalog.go) inherits a name's bans without the test that bug 1741 gave to renames and aliases.

## Fix

A create asks `PermitHeir` about the name's last holder, as a rename does.

A user with `Delete` on the database can no longer reuse the former name of a live collection on which it has none, even if that has no bans.

## Tests

`test_creating_a_collection_shows_no_bans_of_a_live_one` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
