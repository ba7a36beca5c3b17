# Bug 2191: An import takes a namesake's truncate for a takedown

State: fixed

Found by: an independent test of the fixes to imports. 9f9d0494 has it too.

## How it showed

After a truncate, a drop and a restore in quick succession, an import left the truncated keys out, in about one round of twelve. It always did if the earlier log had a clock that was ahead.

## Cause

A new log's first entry is dated at the last tick of 200 ms, which can precede the truncate. Inherited times are lowered to just before that entry, and [a delete at that time](../../internal/storage/lastwrite/keypast.go) never counts as a truncate.

## Fix

Where a delete and its mark of a truncate have both been lowered, their stamped times are compared. That alone would have let a truncate from a fast clock hide a takedown in the next collection of the name, once a third had merged both by time. So inheriting omits an inherited mark if the collection's own last delete of the key is a takedown. A first draft omitted whichever entry the collection had overruled, but carried entries may be older than inherited ones, so it could have lost a takedown.

Two more probes for each deleted key of a batch, and one more pass over a namesake's own runs when inheriting. A takedown that a restore or a switch carried in outranks an earlier namesake's later truncate, from the next collection on, so that key is left out and named.

## Tests

`test_an_import_does_not_take_a_namesakes_truncate_for_a_takedown`.
