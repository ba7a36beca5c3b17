# Bug 986: An import of a file's first rows ends the record of its unfinished import, whose restart then revives deleted rows

State: fixed

Found by: an independent test of the clients.

## How it showed

An import of 60,000 rows stopped at a bad one, and row 5,000 was then taken down by its key. The file's first 2,000 rows were imported by themselves.
The first command was run again with the very same file. It brought the row back, with no warning, which breaks P201. Without the sample, the row stays down.

This is a part of bug 498 that its fix leaves.

## Cause

`Importer.End` ends every run that resembles its own. A run with the same first 1,000 rows does so, even if it has only a few of the other's rows.

## Fix

The record of runs is gone, so no run can end another: [a file never overrules a takedown](../handoff/imports-and-takedowns.md).

## Tests

`test_import_of_a_files_first_rows_does_not_end_its_unfinished_run`.
