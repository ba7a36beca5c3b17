# Bug 2060: A backup that met a blip succeeded, and its restore lacked live rows

State: fixed

Found by: an independent test of long jobs on a store like S3 (J1).

## How it showed

One second of 503s from the store, or three from the place, during a backup. It exited with 0. Its restore held 94 to 500 of 2,000 rows, which had been deleted and listed again before the backup.

## Cause

A backup lists the deletes that it knows of, and a restore holds a row for any other. Four readers left deletes out of that list when a read failed:
`Record.Scan`, which called it a gap; `Manifest.readTakedowns`, which called the part lost; `listRelated`, which called the manifest damaged; and the gateway's reading of a restored collection's held rows.
A comment excused it: what a backup cannot read "can only make its restore hold more rows". A held row is a lost listing.

The same mistake was in the ledger of bans. A file with one damaged copy and one failed read matched `ErrDamaged`, for which three callers skip a check or a conversion.

## Fix

[`blob.IsLost`](../../internal/storage/blob/lost.go) says which errors show a loss, and every other fails the reader. The record of takedowns has no way left to pass an error on as a gap.
See [the survey of all readers](../handoff/failed-reads.md).

## Tests

`TestNoFailedReadIsAGap` and `TestEachFailedReadGivesTheRightResultOrAnError` fail each read in turn. Also `TestAFileIsNotDamagedWhileOneCopyIsUnread` and `test_backup_and_restore_wait_for_the_store_and_keep_relisted_rows`.

## Cost

A file of the record that can never be read again now stops backups until it is deleted or expires, and its five minutes or hour are not merged. The error names it. So does any unreadable manifest in the place, as it already stopped restores.
