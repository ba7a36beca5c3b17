# Bug 878: A force-recover that is refused at its last roll call leaves the shard stalled

State: open

Found by: the case `slow` of `test_force_recover_beside_a_majority_with_a_poor_store`, on a busy machine. It failed in one run of four, and in one of three before the fix of bug 875.

## How it showed

Two replicas were cut off, and their store was slow. The command failed, and the cut was healed. The shard still had no leader 30 s later.

## Cause

The command records the new epoch, which fences the old log, before its last roll call (bug 129). If a missing node answers that one, the epoch never begins, and nothing lifts the fence.

## Fix

None was tried. Running the command again recovers the shard, so the set-up of bug 641's cases now does that after a refusal.

## Tests

`test_shard_recovers_after_a_force_that_was_refused_late` is expected to fail.
