# Bug 98: a backup, a record of takedowns or a view could be damaged on its way to the store

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

One flipped bit left a backup that exited with 0 and could not be restored, or a view that stopped sealing.

## Cause

As in [bug 4](bug-004-upload-without-a-checksum.md): their checksums were tested only when they were read, and by then there was no other copy.

## Fix

That of [bug 4](bug-004-upload-without-a-checksum.md), which covers every put.

## Tests

`TestS3RepeatsAnUploadThatIsDamagedOnItsWay`, `test_backup_that_is_damaged_on_its_way_to_the_store`,
`test_record_of_takedowns_that_is_damaged_on_its_way_to_the_store` and `test_view_that_is_damaged_on_its_way_to_the_store`.

## Cost

See [bug 4](bug-004-upload-without-a-checksum.md). Ledger records keep their format.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
