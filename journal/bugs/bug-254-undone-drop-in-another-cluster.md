# Bug 254: a restore in another cluster does not warn of a copy whose drop a rollback undid

State: fixed by [the restore rule](../handoff/restore-rule.md). The warning names every collection that the backups know of in the other cluster, dropped or not. The rest of this file describes the design that the rule replaced.

Found by: an independent tester of restores. It is what remains of [bug 201](bug-201-takedown-after-an-undone-drop.md).

## How it showed

In cluster A, a copy was dropped and its original was backed up. A rollback brought the copy back, and row 7 was taken down there. A restore in cluster B needed consent, but its warning named only the original and its later copies.
An operator who repeats just those deletes **leaves row 7 live**.

## Cause

B knows of A only through the backups, and the newest says that the copy was dropped. So the [restore](../../internal/api/backup/plan.go) takes its deletes for complete.

## Fix

None has been tried, for lack of time. B cannot know of the rollback, so it cannot leave the row out. Its warning could also name every dropped relative in the other cluster, in case that cluster has been rolled back.

## Tests

`test_warning_names_a_copy_in_another_cluster_whose_drop_was_undone` is expected to fail.

## Cost

After a rollback, the operator must make a new backup, or repeat the deletes of every collection that the rollback brought back.
