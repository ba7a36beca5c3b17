# Bug 1262: An old export overrules a returning replica's deletes

State: open

Found by: [an independent review](../reviews/review-of-stamps-and-the-model.md).

## How it showed

Replicas that were falsely named as destroyed took deletes. An earlier export was imported in the new log before they returned, and the rows stayed.

## Cause

An imported row counts as listed when it is written, and not when its data was read.

## Tests

`test_old_export_overrules_no_returned_delete`.
