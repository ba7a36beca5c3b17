# Bug 248: a lost test copy's old deletes remove live rows after a second rollback

State: fixed by [the restore rule](../handoff/restore-rule.md). A backup lists the deletes that it knew of, those in the place included, so the lost copy's do not count. The rest of this file describes the design that the rule replaced.

Found by: an independent tester of restores. It is in b67bba4 too.

## How it showed

A test copy deleted 10 of 20 rows and was backed up, and a rollback lost it. The original was backed up and restored as a new copy, which was backed up with all 20 rows. A second rollback lost that copy too.
A restore of its backup **had 10 rows**. This is what remains of [bug 192](bug-192-forgotten-copy-removed-live-rows.md).

## Cause

Neither copy's backup lists the other copy, and the cluster knows neither. So [nothing that the restore looks at](../../internal/api/backup/plan.go) shows that the test copy's backup is the older, and its deletes count as later ones.

## Fix

None has been tried. The restore could also compare the test copy's backup with those that the restored one descends from, which would order this case.
But that compares times in a log that has been rolled back. If its clock was ahead before the rollback, a later copy would seem older, and its takedowns would be undone.
Earlier forms of the fix of bug 192 failed in that way, and there was no time for the review that this change needs.

## Tests

`test_lost_copys_old_deletes_spare_a_later_lost_copys_backup` is expected to fail.

## Cost

The backup still has the rows. The operator must give `--ignore-deletes-in` with the test copy's name.
