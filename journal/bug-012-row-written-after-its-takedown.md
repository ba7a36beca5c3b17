# Bug 12: a restore left out a row that was written anew after its takedown

State: partly fixed

## How it showed

A key was deleted in the copy `c2`, and later written again in `c`. A new backup of `c`, restored as `c2`, lacked the row. The API fuzzer found this, and 9eca142 changed the fuzzer to avoid it.

## Cause

No row may return under a name in which it was deleted, so an earlier namesake's deletes count even if they came before the backup. A backup does not say when
each row was written, so the delete also won over a later write.

## Fix

Once a restore links a collection to another, each [seal](../internal/stream/calls.go) also records the digests and times of the keys that were written. A [restore](../internal/backup/plan.go) keeps a
row that was written after the namesake's delete, in the collection that was backed up or in those that it was [restored from](../internal/admin/rewrites.go).

Only clocks can order two collections' logs, so every doubt goes to the takedown:

- The write must be later by more than 250 ms, and by more again if the namesake's log was behind when it was restored.
- A log that is ahead of the clock records nothing, which leaves a gap.
- If the record has a gap since the delete, the row is left out and the restore prints a warning with the number of such rows.

The record lasts 7 days and backups do not copy it. So a delete that is older than that, and known only from a backup's copy, still wins, now with that warning.
Backups could copy the record of writes as they do that of deletes, which has not been tried.

## Tests

`TestARestoreKeepsARowThatWasWrittenAfterItsTakedown` and `test_restore_keeps_a_row_written_after_its_takedown`.

The fuzzer uses its copies' names again. Its model now follows the deletes that an original takes too late for its copy: when the name is used again, such a row must be missing
unless it has been written since, and must be there if it has.

## Cost

A collection that was restored, or that a copy was restored from, writes one more file for each shard in each seal, of 17 bytes a row, kept for 7 days. The time was not measured.
The catalog has three new optional fields.
