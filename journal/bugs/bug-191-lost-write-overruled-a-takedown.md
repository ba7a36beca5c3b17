# Bug 191: a write that force-recover had given up overruled a takedown in a restore

State: fixed

Found by: an independent review of the fix of bug 149.

## How it showed

A key was taken down in a copy, and then written again to the original. A seal of that write failed, two of the original's replicas were lost, and `force-recover --accept-data-loss` gave the write up.
So the original had the key's first row again. A later backup, restored under the copy's name, **had the row that had been taken down**, and gave no warning.

## Cause

A seal adds to the record of writes before its view is published. The lost write stayed on record, so the restore took the row for one that was written after the takedown.
The [second review of bug 149](bug-149-order-of-write-and-takedown-unrecorded.md#the-second-review) had dealt only with the backups' copies of that record.

## Fix

Before it gives up any write, [force-recover](../../internal/api/admin/recover.go) deletes those files of the shard's record of writes that reach beyond what is certainly kept.
The next seal records again whatever the log still has. The other shards' files are left alone, and so is the record of deletes.

## Tests

`test_restore_undoes_no_takedown_by_a_write_that_force_recover_gave_up` and `TestDiscardAfterRemovesOnlyOneShardsUnpublishedSeals`.

## Cost

A forced recovery lists the record from the shard's last certain time on, and does not go ahead if it cannot delete such a file. The time was not measured.
If a seal that was complete before the recovery is published after it, the record has a gap, which can only make a restore leave out rows and name them.
A recovery that an older program made is not corrected.

## Review

An independent review found that the search for such files ended an hour after the recovering node's clock. So if the log was further ahead than that, it missed a seal that ended in the next hour's folder.
It now goes an hour beyond the log's time too (`TestDiscardAfterFindsTheSealsOfALogThatIsAheadOfTheClock`).

The rest was only read. Deleting needs no free space in a folder, and a store that takes no writes already stopped a recovery at an earlier step.
If the last certain time is about a day old or more, the collection's whole record of writes is listed, which must fit in the recovery's 52 s.
Two recoveries of one shard at once could delete a file that was published between them. That leaves a gap, with the effect described above.
