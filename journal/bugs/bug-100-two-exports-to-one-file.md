# Bug 100: two exports to one path left a file that could not be read

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A stalled export and a later one wrote to the same path. One exited with 0, and the file was not valid Parquet.

## Cause

Both wrote to one draft, `FILE.partial`, so the first went on writing into the file that the second had renamed.

## Fix

Each [export](../../cmd/tidewater/export.go) creates a draft with a random name. It also syncs the folder after the rename, before it reports success.

## Tests

`TestAnExportLeavesAnothersDraftAlone` and `test_two_exports_to_one_file`.

## Cost

The draft of an export that is killed is no longer overwritten by the next, and must be deleted by hand.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
