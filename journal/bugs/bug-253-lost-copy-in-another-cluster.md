# Bug 253: a copy that a rollback had lost removed live rows from a restore in another cluster

State: partly fixed; the rest is bug 266

Found by: an independent tester of restores. It is in b67bba4 too.

## How it showed

A test copy deleted 8 of 10 rows and was backed up, and a rollback lost it. The original was then backed up with all 10 rows. Restored in its own cluster, that backup had 10 rows. Restored in another, it **had 2**.

## Cause

The rule of [bug 192](bug-192-forgotten-copy-removed-live-rows.md) applied only in the cluster that had lost the copy, although the evidence that the copy's deletes came before the backup is all in the manifests.

## Fix

[The rule](../../internal/api/backup/plan.go) now applies to a restore in any cluster. Under the copy's own name its deletes still count.

## Tests

`test_lost_copys_old_deletes_spare_a_restore_in_another_cluster`, which fails at b67bba4.

## Cost

No format changed. Another cluster cannot know that the copy is still lost, so it warns of all that copy's deletes. Such a restore needed consent already.
