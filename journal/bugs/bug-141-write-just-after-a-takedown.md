# Bug 141: a restore leaves out a row that was written just after a namesake's takedown

State: partly fixed; the rest is bug 149

Found by: the independent [review of restores and auto IDs](../reviews/review-of-restores-and-auto-ids.md).

## How it showed

Keys were deleted in a copy, and each was written to the original as soon as its delete was acknowledged. A new backup of the original, restored under the copy's name, lacked those rows.
The restore can warn of them, and the backup still has them.

## Cause

This is what remains of [bug 12](bug-012-row-written-after-its-takedown.md). Only a checkpoint orders a write in one log after a delete in another. A gateway stored it only after it had acknowledged the delete,
and at most once a second. The delete won over any write that came before its checkpoint.

## Fix

The first fix had the write take the checkpoint, if its gateway's mirrors showed that the key had been deleted in a relative. That still lost the row under some faults.
Each change now carries the relatives' positions in its own log entry: see [bug 149](bug-149-order-of-write-and-takedown-unrecorded.md).

## Tests

`test_restore_keeps_a_row_written_just_after_its_takedown`, `test_restore_keeps_a_row_written_just_after_its_takedown_through_a_fault`, and those of bug 149.

## Cost

See bug 149.

## Review

See the independent reviews of [the first fix](../reviews/review-of-the-gaps-in-restores.md) and of [the second](bug-149-order-of-write-and-takedown-unrecorded.md#review).
