# Bug 1021: A repeated import with auto IDs doubles its rows

State: fixed

Found by: an independent review of the known losses.

## How it showed

An import of 100,000 rows stopped at a bad one. The file was mended and imported again, which made 193,455 rows.

## Cause

Each batch got new IDs, and nothing said that it had been sent before.

## Fix

A batch is named by the running checksum and `--as-of`, and its shard [applies it once](../handoff/imports-and-takedowns.md#auto-ids).

## Tests

The cases of bug 1021 in `test_import_takedowns.py`, and `TestABatchWithAutoIDsIsSkippedWholeAndUnrecorded`.
