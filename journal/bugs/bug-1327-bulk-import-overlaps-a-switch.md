# Bug 1327: A bulk import that overlaps a switch undoes a takedown

State: fixed

Found by: [an independent review](../handoff/bulk-import-and-takedowns.md#review) of bulk import's takedowns.

## How it showed

A switch found the new collection empty, and a bulk import then began there. The name moved, and showed a row that it had taken down. It was enough for the job to run between a call that had timed out and its repeat.

## Cause

The job reads the takedowns of the names that its collection has as it starts. The switch follows that collection's logs, which never have a job's rows.

## Fix

A job that has begun since the check did makes the move start again, with a new scan. That is refused while the job runs. Setting a successor is guarded alike.

## Tests

`test_bulk_import_that_overlaps_a_switch_undoes_no_takedown`.
