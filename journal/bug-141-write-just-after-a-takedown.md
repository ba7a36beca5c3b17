# Bug 141: a restore leaves out a row that was written just after a namesake's takedown

State: open

## How it showed

Keys were deleted in a copy, and each was written to the original as soon as its delete was acknowledged. A new backup of the original, restored under the copy's name, lacked those rows.
The restore can warn of them, and the backup still has them.

## Cause

This is what remains of [bug 12](bug-012-row-written-after-its-takedown.md). Only a checkpoint orders a write in one log after a delete in another. A gateway stores it after it has acknowledged the delete,
and at most once a second. The delete wins over any write that comes before its checkpoint.

## Fix

There is none yet. A delete could wait for its checkpoint, but takedowns would then depend on the store and on the related collections.

## Tests

`test_restore_keeps_a_row_written_just_after_its_takedown`, which is expected to fail.

## Cost

None, since nothing has changed.
