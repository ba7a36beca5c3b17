# Bug 192: a copy that a rollback had lost removed live rows from every later backup

State: fixed

Found by: an independent review of the fix of bug 149.

## How it showed

Ten keys were deleted in a test copy, and a backup of the original copied those deletes. The store was then rolled back to before the copy was made. A new backup of the original had all its 20 rows,
but a restore of it under its own name left out ten. One of those keys was then written again and backed up, and the next restore left it out again, this time with no warning.

## Cause

A backup notes how far each related collection has got, and a restore takes the deletes in any collection that it does not list for later ones. But a backup made after a rollback does not list the lost copy either.
Those deletes also took a new collection for a dropped one, if it had an ID that had been in use before the rollback.

## Fix

If only earlier backups tell of a copy that the cluster has forgotten, [all its deletes came before the backup](../../internal/api/backup/plan.go). As for any other copy, they then count only under that copy's name,
and only against rows that are not known to be newer.

## Tests

`TestACopyThatWasForgottenBeforeABackupContestsItsRowsOnlyUnderItsOwnName`, `TestAForgottenCopysTakedownCountsThoughTheBackupsClockWasAhead`
and `TestABackupThatDoesNotListARestoredCollectionPrecedesItsBackups`.

## Cost

No format changed. Where nothing but clocks orders two backups (see the review below), the lost copy's deletes still count, and the restore warns of that copy and needs consent.
The rule applies only to restored copies, and only to those in the cluster that made the backup. Since [bug 253](bug-253-lost-copy-in-another-cluster.md), the restore may be in any cluster. Otherwise such deletes still count, and the restore prints how many rows they removed.
Under the lost copy's own name, a row that was written soon after the rollback may not be known to be newer. It is then left out, and its key is listed.

## Review

An independent review found that the first form of this rule **undid a takedown** if a clock was wrong. On real processes, the original was backed up while its log was ten minutes ahead.
With the clocks corrected, that backup was restored as a copy, a row was taken down there, the copy was backed up, and the store was rolled back.
The copy then seemed older than the backup that it came from, so the next restore had the row, and no warning named the copy.

A backup now also counts as the later of two if it notes the other's collection at or beyond the other's time, if its collection was restored from the other or from a later backup of the same collection,
or if it has the same name and a higher sequence number. The same case then left the row out, and warned of the copy.
Clocks still decided if none of those held, as when the original had been dropped, and a unit test then showed the takedown undone again.
So the burden of proof is now reversed. A backup counts as the earlier one only if its sequence number or its note of the other's log shows it, and no other evidence disagrees.

A further review found that this went too far, with every clock right. After a rollback, a lost collection was restored under a new name and backed up. Nothing ordered that backup after the old ones,
so on real processes its restore needed consent, which it had not at 2bde2fa. In a unit test a lost copy's deletes also removed its live rows again.
A backup lists every collection of its root. So it now also counts as the earlier one if it does not list the other's restored collection, provided that the cluster still knows that collection. Both cases then passed.
