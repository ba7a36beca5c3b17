# Bug 928: The `--skip` of a retried import loses the first run's start, and revives a deleted row

State: fixed

Found by: an independent test of the fixes of imports and bans.

## How it showed

An import failed, and a row was deleted. A plain second run left that row out, and failed too. The file's first row was then changed.
The second run's `--skip` was refused, with another that "starts at the first row". That one brought the row back without a word.
In 0f898bb2 the second run already brings it back.

## Cause

`Importer.Begin` returns the run's own start, though it continues an earlier one. Only the checksum of the first rows links the two, and the change alters it.
Printing the first start would also count the truncates between the runs, which the second run ignored.

## Fix

A restart's `--skip` carries two times: the run's own start, and the first run's. Truncates between the two are ignored.

## Tests

`test_retried_import_of_a_changed_file_undoes_no_takedown`.

## Cost

That number is 20 digits longer.

## After ca3a802a

This fix and its cost were replaced by one rule: [a file never overrules a takedown](../handoff/imports-and-takedowns.md).
