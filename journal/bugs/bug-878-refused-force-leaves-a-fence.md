# Bug 878: A force-recover that is refused at its last roll call leaves the shard stalled

State: fixed

Found by: the case `slow` of `test_force_recover_beside_a_majority_with_a_poor_store`, on a busy machine. It failed in one run of four, and in one of three before the fix of bug 875.

## How it showed

Two replicas were cut off, and their store was slow. The command failed, and the cut was healed. The shard still had no leader 30 s later.

## Cause

The command records the new epoch, which fences the old log, before its last roll call (bug 129). If a missing node answers that one, the epoch never begins, and nothing lifts the fence.

## Fix

The command looks for proof before it records the epoch, so a refusal fences nothing. See [Forced recovery needs proof](../log/force-needs-proof.md).
A node that starts between that proof and the record is found by a second one. The command then plans again with that node's log, and does not give up.

If the command is interrupted after the record, or such a node falls silent for the rest of its 52 s, it fails and must be run again. Lifting the fence would need a record that takes back another, which a replica could read in either order.

## Tests

`test_shard_recovers_after_a_force_that_was_refused_late` and `test_replicas_that_start_between_the_two_proofs`.
