# Bug 126: a restore left out a rewritten row once the record of its write had expired

State: fixed

Found by: the independent [review of restores and auto IDs](../reviews/review-of-restores-and-auto-ids.md).

## How it showed

This was what remained of [bug 12](bug-012-row-written-after-its-takedown.md). A key was deleted in the copy `c2`, and written again in `c`. From a week later, every backup of `c` that
was restored as `c2` lacked the row, with a warning.

## Cause

Backups copied the record of deletes, but not that of writes, which the cluster keeps for 7 days.

## Fix

A backup of a collection with relatives copies the digests of the keys written since its previous backup, and the checkpoints
that order them. A restore reads those as well as the cluster's. If neither has an interval, the delete still wins with a warning.

## Tests

`TestARestoreKeepsARowThatWasWrittenAfterItsTakedown` and `test_restore_keeps_a_rewritten_row_after_the_records_expire`.

## Cost

Such a backup is larger by 17 bytes for each row written since the previous one, and its manifest has a new optional field. The time was not measured.
