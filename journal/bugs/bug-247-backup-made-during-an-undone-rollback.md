# Bug 247: a restore undoes a takedown after machines are rolled back and then forward

State: fixed by [the restore rule](../handoff/restore-rule.md). A backup lists the deletes that it knew of, and a restore counts every other, whatever its time. The next backup also copies any hour of the record that differs from what the last one saw. The rest of this file describes the design that the rule replaced.

Found by: an independent tester of restores. It is in b67bba4 too.

## How it showed

Row 7 was taken down. The store and the nodes' folders were put back to an older state, a backup ran, and the current state was put back. A restore of that backup under the same name **had row 7**, with no warning, although the cluster had the record of its delete.

## Cause

A restore [assumes that a backup reflects all its own collection's deletes up to its time](../../internal/api/backup/plan.go). This backup has a later time than the delete, but comes from a history that lacks it.

## Fix

Replaying the earlier deletes too would lose every row that was listed again, because a collection with no copies keeps no record of writes.
A fingerprint of the record would also differ after an ordinary rollback, which leaves the cluster with fewer deletes than the backup reflects.

Instead, a manifest notes the 256 longest intervals in which its collection had no delete. The time that a rollback skips is such an interval.
If the cluster has a delete inside one, the backup's history certainly lacks it. The restore then leaves the row out, under any name, and prints its key in a warning, since it may have been listed again.

These cases remain:

- The backup is of a copy that was restored during the rollback. The intervals describe only the backed-up collection, and the copy claims to reflect its original's deletes up to that restore.
- The cluster's record of the delete has expired, or the restore is in another cluster. The copies in other backups are not used, because they cannot show which history is the current one.
- An older program made the backup, or the rollback skipped less time than 256 other pauses between that week's deletes.
- A write that the cluster has, and the backup's history lacks, can still overrule a related collection's takedown.

Only the first has been reproduced. The others follow from the code.

## Tests

`test_takedown_survives_a_rollback_that_was_itself_undone` fails without the fix. Its case `copy` is still expected to fail.

## Cost

The manifest has a new optional field, of up to about 22 kB. Each backup and each restore reads the collection's whole record of deletes, which is up to seven days of it. With 3 million deletes on record, a backup of 10,000 rows took 1.2 to 1.8 s against 0.2, and a restore 0.9 s against 0.1.
With a week of files, 295,000 of them, each took about 6 s from a store in memory. On S3 that would be minutes for each shard, which was not measured. A row that is live in both histories may be left out, and is then named.
A backup that was made while the cluster was rolled back should still be deleted once the current state is back.
