# Bug 1146: A bulk import undoes the takedowns from before its first job

State: fixed

Found by: reading, when bulk import was merged with [A file never overrules a takedown](../handoff/imports-and-takedowns.md). No release had it.

## How it showed

Export a collection, take a row down, drop the collection, create it again, and bulk import the export. The row was back, and the job named nothing.

## Cause

A job read only its own collection's deletes, and only since that collection's first job.

## Fix

It now [follows the rule of every import](../handoff/bulk-import-and-takedowns.md). `FirstBase` and `takenDownSinceFirstJob` are gone.

## Tests

`test_bulk_import_takedowns.py`, and `test_repeated_import_keeps_the_takedowns_since_the_first`.
