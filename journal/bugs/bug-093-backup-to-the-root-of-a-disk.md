# Bug 93: backup and restore failed at the root of a disk

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Both commands failed with "permission denied" if the place had a `lost+found` that the operator could not read.

## Cause

They list the whole place to find the backups of related collections.

## Fix

A [directory store](../../internal/storage/blob/dir.go) does not list `lost+found` at its root, which no collection can be named.

## Tests

`TestListPassesOverLostAndFound` and `test_backup_to_the_root_of_a_disk`.
The Go test fails if the folder is listed.

## Cost

None.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
