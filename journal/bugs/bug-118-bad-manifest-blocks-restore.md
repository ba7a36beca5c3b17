# Bug 118: one bad manifest blocked the restore of a good backup

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

An older backup's manifest was damaged, or of another version. No backup of that collection could then be restored, even by name.

## Cause

Listing the backups stopped at the first manifest that it could not read.

## Fix

[List](../../internal/api/backup/backup.go) returns those separately. A restore by name ignores them, and reports as a gap whatever only they covered. A restore with no `--backup` refuses, since
the unreadable one may be the newest, and lists the others. New backups can be made beside them too.

## Tests

`TestBackupsAreListedInTheOrderThatTheyWereMade` and `test_bad_manifest_does_not_block_a_good_backup`.
The Go test fails if the listing stops at an unreadable manifest.

## Cost

None.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
