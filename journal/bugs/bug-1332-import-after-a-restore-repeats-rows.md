# Bug 1332: After a restore or a bulk import, an import with auto IDs adds its rows again

State: fixed

Found by: [an independent review](../reviews/review-of-the-last-cures.md).

## How it showed

A file of five rows was imported, and one was taken down. The collection was restored, and the import repeated. It had nine rows, that one among them, and the status was 0. The same happened after a bulk import of the file.

## Cause

The [names of imported rows](../handoff/imports-and-takedowns.md#auto-ids) are in the record of the collection that took them. A backup has none, and a bulk import writes none.

## Fix

Within the horizon of either, such an import is refused unless its `--as-of` is later. The error says to remove the earlier rows, and gives a time.

The original's record cannot stand in. It also has the rows that were added after the backup, and those would be left out.

## Tests

`test_import_with_auto_ids_repeats_no_row_that_came_another_way`.

## Cost

An import of new rows with auto IDs needs `--as-of` during that time.
