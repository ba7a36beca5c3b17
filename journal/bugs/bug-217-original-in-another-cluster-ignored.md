# Bug 217: a restore of a copy ignores the takedowns of its original in another cluster

State: fixed by [the restore rule](../handoff/restore-rule.md). A restore reads every related backup in the place, and needs consent for each cluster that the rows have passed through until `tidewater retire` records its end. The rest of this file describes the design that the rule replaced.

Found by: an independent tester of operations.

## How it showed

A collection in cluster A was restored in cluster B, and that copy was backed up to the same place. A row was then taken down in A. A restore of the copy's backup in B **had the row**, with no warning and no need of consent.

Random histories show a second form. Under the name of such a collection, its deletes from before the backup should count too, and they are not replayed even if its older backups have copied them.

## Cause

A restore passes over another cluster's backups that are older than the one being restored, by the two clusters' clocks. It assumes that the rows have left that cluster for good, which nothing shows.
So the original is not among the related collections, and its later deletes are not reported as a gap.

## Fix

There is none yet. One was tried and undone: the restore read every backup with the same root, whatever its cluster and time. That lost live rows in ordinary restores, which is [bug 244](bug-244-older-foreign-backup-removed-live-rows.md).

Reporting only the gap would lose no row. But B sees the same backups whether A is gone or still takes deletes, so after a move to another cluster every restore would be refused without consent.
An operator who must always give that consent is no longer stopped by real gaps. A fix needs a way to record that a cluster has been retired.

Meanwhile a restore names the backed-up collection's parent or root in another cluster, if it passes over all of that one's backups, and says that its deletes are not replayed. It does not name other copies.
If that collection is backed up to the same place again, a restore replays the deletes that the new backup has copied, and needs consent for the time since.

## Tests

`test_restore_of_a_copy_knows_of_its_original_in_the_other_cluster` is expected to fail.

Its first form also required a row to be left out whose key the original had deleted before the copy's backup. That was against the promise that such a row is kept.
`test_only_the_originals_takedowns_since_the_backup_of_a_copy_count` now plays those steps, and requires the promise.

## Cost

While both clusters are in use, takedowns must be sent to both.
