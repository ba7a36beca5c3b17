# Bug 427: A release undoes a delete or ban by filter, or a truncate

State: open

Found by: an independent reading of the project's records (K12).

## How it showed, and its likely cause

A delete by filter skips a restore's held rows, so a release brings back rows that it should have removed.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K12_release_undoes_no_takedown_in_the_restored_collection`, expected to fail.
