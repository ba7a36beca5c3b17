# Bug 1262: An old export overrules a returning replica's deletes

State: fixed

Found by: [an independent review](../reviews/review-of-stamps-and-the-model.md).

## How it showed

Replicas that were falsely named as destroyed took deletes. An earlier export was imported in the new log before they returned, and the rows stayed.

## Cause

An imported row counts as listed when it is written, and not when its data was read.

A bulk import had the opposite fault. No record has its keys, so a returned delete removed its rows even if they were read later.

## Fix

From cluster version 37, a forced collection's rows have the time of their key's last listing. An import gives the time at which its data was read, or that of the row which it replaces if that is later.
See [Listing times](../log/listing-times.md).

## Tests

`test_old_export_overrules_no_returned_delete`, `test_returned_delete_judges_an_import_by_when_it_was_read`, `test_returned_delete_judges_a_bulk_import_by_when_it_was_read` and `TestARowHasTheTimeOfItsKeysLastListing`.
