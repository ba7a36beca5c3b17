# Bug 180: a merged run that the local disk had damaged replaced its good inputs

State: fixed

Found by: an independent review of the fix of bug 165.

## How it showed

16 bytes of a newly merged run of the record of last writes were overwritten on the leader's disk, while it was being stored. The damaged run went to the store, and its inputs were deleted.
After a restart none of its 262,146 deletes was found, and the record had a gap in their place.

## Cause

The fix of [bug 165](bug-165-damaged-copy-of-the-last-writes.md) checked the blocks that a lookup reads from the disk, but not those that are read to be stored.

## Fix

Both [check every block](../../internal/storage/lastwrite/run.go). The merge then fails, removes its parts and is tried again. An inherited run is stored in the same way.

## Tests

`TestAMergedRunThatTheLocalDiskDamagesDoesNotReplaceItsInputs`. No test shows it on real processes.

## Cost

One more checksum of each large run that is stored. It was not measured.

## Review

See [the independent review](../reviews/review-of-the-last-fixes.md).
