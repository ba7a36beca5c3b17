# Bug 489: An upsert that names no partition moves its row, so a delete in the old partition leaves it

State: open

Found by: an independent reading of the project's records (K18).

## How it showed, and its likely cause

Switching an alias deletes the new collection's rows whose keys the old one banned. An upsert naming no partition moves the row to `_default`, and a delete naming its old partition then leaves it.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K18_takedown_that_names_the_partition_of_the_insert`, expected to fail.
