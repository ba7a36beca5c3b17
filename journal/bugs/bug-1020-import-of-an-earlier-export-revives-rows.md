# Bug 1020: An import of an earlier export brings back a row that was taken down

State: fixed

Found by: an independent review of the known losses.

## How it showed

A collection was exported, a row was deleted, and the file was imported. The row was back, with the exit status 0.

## Cause

Only the deletes since an import's first run counted, though its data is older than that.

## Fix

Now [a file never overrules a takedown](../handoff/imports-and-takedowns.md).

## Tests

The cases of bug 1020 in `test_import_takedowns.py`, and `TestAnImportSkipsAKeyWhoseLastChangeIsALaterTakedown`.
