# Bug 331: Just after a switch, a delete by filter misses a row that is being copied, or judges its old version

State: open

Found by: an independent reading of the project's records (K1).

## How it showed, and its likely cause

At a model switch, a delete by filter misses a row whose copy is under way. It also judges an edited row by its old version, so it can spare a row that now matches, or delete one that no longer does; the copy is then skipped.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K1_delete_by_filter_just_after_a_switch`, expected to fail.
