# Bug 620: An import's second run undoes a delete that is made while it runs

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

A row of the failed first run was deleted during the second run, before its batch was read. It came back, and the import exited with 0.
9c5d3a5 does the same.

## Cause

A batch was guarded only against the deletes made after it was first sent.

## Fix

Every run leaves out the keys that have been deleted since it began (bug 686).

## What remains

In a collection with a TTL every row is still written. The record does not tell a purge from a takedown, and leaving out expired rows loses listings (bug 626).
Telling them apart needs a mark in the log's entries and in the record. That was not attempted.

## Tests

`test_second_run_of_an_import_undoes_no_delete_made_while_it_runs`. Its case `during` passes, and `during_with_ttl` is expected to fail.
