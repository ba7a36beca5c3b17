# Bug 244: an older backup from another cluster removed live rows from every later restore

State: fixed

Found by: an independent tester of restores. The attempt to fix [bug 217](bug-217-original-in-another-cluster-ignored.md) caused it, and it was never released.

## How it showed

A drill restored a collection of cluster A in cluster B, deleted 8 of its 10 rows, and backed the copy up to the same place. A then made a new backup, with all 10 rows.
A's restore of that backup was refused, and with consent **had 2 rows**. No fault was needed.

In the same way, a row that was taken down and listed again in both clusters during a migration was missing from the new cluster's restore of its own backup.
So were the rows that a test copy in the old cluster had deleted, although the failover had been told to ignore that copy.

## Cause

The restore read other clusters' backups that were older than the one being restored. A backup has no position for a collection in another cluster, so the deletes in those backups could not be ordered, and they won.

## Fix

That change is undone, so a [restore](../../internal/api/backup/plan.go) passes over those backups again. `TestAnotherClusterLearnsOfDeletesFromTheBackupsOfACopy` has its earlier form back.

The exceptions for two clusters that had been added to the promises in [the manual](../../docs/operate/backup-and-restore.md) are removed. They describe open bugs 217 and 218, and are in the README's known issues.

## Tests

The four tests that are marked with this bug in [test_two_clusters.py](../../test/regression/test_two_clusters.py). All fail with the change that was undone.

## Cost

Bug 217 is open again.
