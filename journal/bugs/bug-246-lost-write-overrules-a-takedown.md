# Bug 246: a write that a rollback lost overrules a takedown in a restore

State: fixed by [the restore rule](../handoff/restore-rule.md). No write overrules another collection's delete any more, so a lost one cannot. The rest of this file describes the design that the rule replaced.

Found by: an independent tester of restores. It is in b67bba4 too.

## How it showed

Row 7 was taken down in a collection, and stayed in its copy. The key was written anew in the copy, which was backed up. The store and the nodes' folders were then rolled back together, so the copy had the old row again.
The copy's next backup, restored under the original's name, **had the row that was taken down**. The restore needed no consent. It does not happen if only the store is rolled back.

## Cause

A restore believes every backup's copy of the record of writes, except in the intervals that `force-recover` gave up. A rollback of whole machines needs no recovery, so nothing marks the write as lost.

## Fix

A backup looks for the previous backup's last write in the cluster's record. If the record is complete there and lacks it, the manifest lists that backup as undone,
and the one before it is checked in turn. The new backup copies the writes again from the last one that is not undone, and later backups inherit the list.
A restore disregards the writes of the backups that its own backup lists, and those of an earlier collection that had the same ID. A backup from before the rollback lists nothing, and so keeps its new row.

These cases remain:

- The record no longer covers the lost write when the next backup is made, as after seven days without one. Such a write cannot be told from an ordinary one, and distrusting both would drop relisted rows.
- An older program made the first backups after the rollback.
- The machines' snapshots were taken at different times, so that one shard kept the last write and another lost an earlier one.
- The rollback went back to before the collection had any copy, so that it kept no record of writes.

Only the first has been reproduced. The others follow from the code.

## Tests

`test_write_that_a_rollback_lost_overrules_no_takedown` fails without the fix. Its case `expired` is still expected to fail.

## Cost

The manifest has a new optional field. A backup of a linked collection reads the previous backup's copy of the writes, and reads the record since the last of them once more.
In the remaining cases, the lost interval's backups must be moved out of the place before a later one is restored, and that interval's takedowns repeated.
