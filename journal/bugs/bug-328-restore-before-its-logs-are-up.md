# Bug 328: a restore gave up if its new logs were slow to start

State: fixed

Found by: two tests of `test/operations`, which failed within the same few seconds on a machine with a load of over 200.

## How it showed

`tidewater restore` ended with `shard a/0 has no leader that this gateway can reach`, and left an incomplete collection to be dropped. No row or takedown was lost.

## Cause

Creating a collection returns before its logs have leaders, and an election needs several syncs. A restore's writes are repeated for a minute, but some of its other steps are tried once, for a few seconds.

## Fix

The operators' call that creates a collection now waits for up to a minute for a strong snapshot of it. A stall later in a restore can still fail one of those steps, with the same clear error.

## Tests

`test_restore_waits_for_its_new_logs`, in test/regression/test_machines.py. The two tests that found it are unchanged.
