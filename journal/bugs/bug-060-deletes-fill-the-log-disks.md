# Bug 60: deletes that filled the log disks wedged the shard for good

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Sealing paused, and deletes filled every replica's disk. Sealing resumed and sealed them all, but the shard never took another write.

## Cause

Old files are removed after a checkpoint. The checkpoint waited behind the failed write, which could never fit. It took that write's place only
if it covered it, and with every disk full the write had not committed.

## Fix

When a write has failed for lack of space and the log has been trimmed, the replica first rewrites what is left of its synced log, with the checkpoint, into a new file.
That may use the space reserved for trims, and it frees all the old files. The failed entries are written afterwards, so their size does not matter.
While its disk fails, a replica also trims the last 16 entries, which it otherwise keeps for followers.

## Tests

`TestTrimFreesAFullDiskBeforeTheFailedWriteIsRetried`, which also cuts the power at each step; `test_deletes_fill_the_log_disks` on real processes.

## Cost

Up to 64 MiB of log is written again, and only on a full disk. The checkpoint itself must still fit in the free and reserved space, which is at least
a 64th of the disk or 16 MiB, whichever is less.

## Review

See the [review of the log](../reviews/review-of-the-log.md).
A [later review](../reviews/review-of-the-round.md) filled the disks with the deletes of eight shards, beside an idle collection, and restarted every stream node while they were full. Both collections took deletes once sealing resumed.
