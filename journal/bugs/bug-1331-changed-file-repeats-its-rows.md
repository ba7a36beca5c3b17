# Bug 1331: A changed file with auto IDs adds its other rows again

State: fixed

Found by: the author of the cure of [bug 1321](bug-1321-grown-file-repeats-its-last-batch.md), who had kept it as a known issue.

## How it showed

A file was imported, and one of its rows was taken down. Another row was mended, and the file imported again. Every row from that batch on was added under a new ID, the taken-down one too.

## Cause

Rows were known by the checksum of the file up to the end of their batch.

## Fix

Each row has [a name from its values](../handoff/imports-and-takedowns.md#auto-ids), which its shard records.

## Tests

`test_changed_file_with_auto_ids_adds_only_its_new_rows`, `test_imports_with_auto_ids_at_once_add_each_row_once`, `TestARowIsNamedByItsValues` and `TestARowWhoseNameIsOnRecordIsNotAddedAgain`.

## Cost

For each row, 8 bytes in the log, 16 in the record until the horizon, and about 40 in the command. Each batch makes two lookups in each shard's record. It needs cluster version 37.
