# Bug 141: a restore leaves out a row that was written just after a namesake's takedown

State: partly fixed; the rest is bug 149

## How it showed

Keys were deleted in a copy, and each was written to the original as soon as its delete was acknowledged. A new backup of the original, restored under the copy's name, lacked those rows.
The restore can warn of them, and the backup still has them.

## Cause

This is what remains of [bug 12](bug-012-row-written-after-its-takedown.md). Only a checkpoint orders a write in one log after a delete in another. A gateway stored it only after it had acknowledged the delete,
and at most once a second. The delete won over any write that came before its checkpoint.

## Fix

The write takes the checkpoint. A delete is acknowledged only once every gateway with a lease has it in its mirror, so the gateway that gets a later write can
[see](../internal/gateway/relatives.go) that its key was deleted in a related collection. It then takes and stores a checkpoint before it sends the write. It does the same whenever it cannot
tell: at its first write, after a gap in the mirror, and while it has no lease. Takedowns wait for nothing new, and the death of either gateway loses nothing.

Writes must go on without the store and without other collections. If the store is down, the checkpoint is taken all the same and stored when it is back. If the relative's logs cannot be read
within a second, the checkpoint says how far the gateway's mirrors of them had got. The cases in which the order is still not recorded are [bug 149](bug-149-order-of-write-and-takedown-unrecorded.md).

## Tests

`TestOnlyAWriteOfAKeyThatARelativeMayHaveDeletedNeedsACheckpoint`, `test_restore_keeps_a_row_written_just_after_its_takedown`,
`test_restore_keeps_a_row_written_while_the_namesake_that_deleted_it_is_stalled` and `test_restore_keeps_a_row_written_just_after_its_takedown_through_a_fault`.

## Cost

Only collections that a restore links to a live one pay. Each written key is looked up in a table of at most 65,536 recent deletes for each relative. A write that needs a checkpoint waits for two barriers
and one empty file, for 1.5 s at most, and concurrent writes share those. Once a relative has failed to answer, writes do not wait for it until it answers again. The time was not measured.

## Review

See the [independent review](review-of-the-gaps-in-restores.md).
