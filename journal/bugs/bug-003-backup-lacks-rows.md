# Bug 3: a backup or an export succeeded and lacked rows

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With the store unmounted, or behind a proxy that answered some requests with 404, `backup` exited with 0 and had some of the rows, or none.

## Cause

The gateway had the writes sealed, and then read the newest view from the store. A record that seems to be missing ends that search early,
at an older view or at the empty one. Nothing compared that view with what had been sealed.

## Fix

The [snapshot](../../internal/api/admin/snapshot.go) fails unless the view's frontier has reached the time that it sealed, which comes from the logs and not from the store.
A backup also reads back each of its files, and checks it, before it writes its manifest.

## Tests

`TestABackupDoesNotTakeAMissingViewForAnEmptyCollection`, `TestABackupWithADamagedPartGetsNoManifest`, `test_backup_does_not_succeed_empty` and
`test_backup_behind_a_proxy_that_answers_404`.
The first passes without the fix, since a ledger now looks beyond a missing record. `TestASnapshotRefusesAViewThatIsOlderThanWhatWasSealed` fails without the check of the frontier, and the second Go test without the reading back.

## Cost

A backup reads everything that it writes once more. The time was not measured.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
