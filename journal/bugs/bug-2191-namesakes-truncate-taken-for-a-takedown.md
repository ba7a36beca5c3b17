# Bug 2191: An import takes a namesake's truncate for a takedown

State: open

Found by: an independent test of the fixes to imports. 9f9d0494 has it too.

## How it showed

After a truncate, a drop and a restore in quick succession, an import left the truncated keys out, in about one round of twelve. It always did if the earlier log had a clock that was ahead.

## Cause

A new log's first entry is dated at the last tick of 200 ms, which can precede the truncate. Inherited times are lowered to just before that entry, and [a delete at that time](../../internal/storage/lastwrite/keypast.go) never counts as a truncate.

## Fix

None yet. The two entries could be compared before they are lowered.

## Tests

`test_an_import_does_not_take_a_namesakes_truncate_for_a_takedown`.
