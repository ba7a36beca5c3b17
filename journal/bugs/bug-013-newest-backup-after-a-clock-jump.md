# Bug 13: after a clock jump, restore took an older backup for the newest

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The logs followed clocks that were an hour ahead. A backup made then was chosen over one that was made later, after the clocks were corrected.

## Cause

Backups were ordered by their names, which are times in the collection's log.

## Fix

Each [manifest](../../internal/api/backup/backup.go) has a sequence number, above those of the backups that were in its folder when it began. Backups without one are older, and within
a cluster they are ordered by collection ID and then by time.

The same jump delayed erasure by an hour, since a delete's age was taken from its timestamp. While a log is ahead, the [planner](../../internal/role/coordinator/planner/erase.go) now notes
when it saw each frontier, and goes by that. A new coordinator starts those notes again.

## Tests

`TestBackupsAreListedInTheOrderThatTheyWereMade`, `TestADeleteIsErasedInTimeThoughItsLogIsAhead` and `test_restore_takes_the_newest_backup_after_a_clock_jump`.

## Cost

A manifest has a new field. Names are still times, so the folders may sort differently from the backups.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
