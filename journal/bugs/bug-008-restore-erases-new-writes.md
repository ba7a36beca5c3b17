# Bug 8: a restore erased rows that were written to the copy after it opened

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A seller deleted a row in the original, and then upserted it in the copy as soon as that opened. The upsert was acknowledged, and the row was gone when the restore ended.

## Cause

A restore goes on replaying deletes for a moment after the opening, and repeats its last step after an error. Those deletes were unconditional.

## Fix

Every delete that a restore makes, from the gateway or from the command, goes through [deleteRestored](../../internal/api/admin/restore.go). It leaves out the keys
that the copy's log has changed since the opening, and sends the rest as a conditional write, so even a delayed delete cannot remove a client's row. Keys that
the shard skips are examined again. The gateway keeps the copy's changes meanwhile. If it has lost them all the same, the restore deletes nothing more, and
fails with the times after which deletes must be repeated.

## Tests

`TestARestoreSparesWritesToTheOpenedCopy`, `test_restore_keeps_writes_made_to_the_opened_copy` and
`test_restore_that_repeats_its_last_step_keeps_writes_to_the_opened_copy`.

## Cost

Each batch of 512 deletes during a restore takes a barrier and a read of the catalog. The time was not measured.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
