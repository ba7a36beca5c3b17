# Bug 488: Switching an alias between unrelated collections deletes the rows whose keys the old one banned

State: open

Found by: an independent reading of the project's records (K18).

## How it showed, and its likely cause

Switching an alias deletes the new collection's rows whose keys the old one banned. An upsert naming no partition moves the row to `_default`, and a delete naming its old partition then leaves it.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K18_switch_between_unrelated_collections`, expected to fail.
