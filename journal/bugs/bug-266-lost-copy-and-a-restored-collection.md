# Bug 266: a copy that a rollback had lost removes live rows from a restored collection's backup, in another cluster

State: fixed by [the restore rule](../handoff/restore-rule.md). A backup lists the deletes that it knew of, and that list is read alike in every cluster. The rest of this file describes the design that the rule replaced.

Found by: an independent tester of the fix of bug 253.

## How it showed

A test copy deleted 8 of 20 rows and was backed up, and a rollback lost it. The original was then dropped, restored and backed up. That backup gave 20 rows in its own cluster, and **12 in another, with no keys listed**. This is what bug 253 left, and b67bba4 has it too.

## Cause

Only the backup's own cluster can tell that the collection was restored after the lost copy's backup was made.

## Fix

None was tried, since it was found at the end of the work. Give `--ignore-deletes-in` with the lost copy's name.

## Tests

`test_lost_copy_spares_a_restored_collections_backup_in_another_cluster` is expected to fail.

## Cost

None.
