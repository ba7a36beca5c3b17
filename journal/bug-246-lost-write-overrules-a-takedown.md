# Bug 246: a write that a rollback lost overrules a takedown in a restore

State: open

Found by: an independent tester of restores. It is in b67bba4 too.

## How it showed

Row 7 was taken down in a collection, and stayed in its copy. The key was written anew in the copy, which was backed up. The store and the nodes' folders were then rolled back together, so the copy had the old row again.
The copy's next backup, restored under the original's name, **had the row that was taken down**. The restore needed no consent. It does not happen if only the store is rolled back.

## Cause

A restore [believes every backup's copy of the record of writes](../internal/backup/writes.go), except in the intervals that `force-recover` gave up. A rollback of whole machines needs no recovery, so nothing marks the write as lost.

## Fix

None has been tried, for lack of time. Preferring the cluster's own record is not enough: a backup from before the rollback does have the new row, and its restore would then lose it.
A backup would have to notice that the previous backup's writes are not in the cluster's record, and say so in its manifest. That changes the format.

## Tests

`test_write_that_a_rollback_lost_overrules_no_takedown` is expected to fail.

## Cost

After a rollback of whole machines, the backups that were made in the lost interval must be moved out of the place before a later one is restored, and the takedowns of that interval repeated.
