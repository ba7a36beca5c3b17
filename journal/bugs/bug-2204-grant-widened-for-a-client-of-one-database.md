# Bug 2204: A grant by a client of one database held in the whole cluster

State: fixed

Found by: an independent test of the cures for resent calls and false refusals. The build before them has it too.

## How it showed

A client whose own database was `hers` granted `RenameCollection` by the first version of the call. The user then took another database's collection, and read it.

## Cause

[`operatePrivilege`](../../internal/api/milvus/grants.go) tests the request's database, and not the one in the metadata.

## Tests

`test_grant_by_a_client_of_one_database_gives_nothing_in_another`.

## Fix

The client's own database counts when the request names none.
