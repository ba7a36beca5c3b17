# Bug 430: A short fault late in a restore fails it

State: open

Found by: an independent reading of the project's records (K23).

## How it showed, and its likely cause

A stall late in a restore fails it, and leaves a collection to drop. Under faults 12 of 36, and 16 of 44, restores failed.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K23_restore_outlasts_a_short_fault_after_its_load`, expected to fail.
