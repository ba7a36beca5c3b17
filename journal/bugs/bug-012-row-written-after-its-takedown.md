# Bug 12: a restore left out a row that was written anew after its takedown

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A key was deleted in the copy `c2`, and later written again in `c`. A new backup of `c`, restored as `c2`, lacked the row. The API fuzzer found this, and 9eca142 changed the fuzzer to avoid it.

## Cause

No row may return under a name in which it was deleted, so an earlier namesake's deletes count even if they came before the backup. A backup does not say when
each row was written, so the delete also won over a later write.

## Fix

Once a restore links a collection to another, each [seal](../../internal/role/stream/calls.go) also records the digests and times of the keys that were written. A [restore](../../internal/api/backup/plan.go) keeps a
row that was written after the namesake's delete, in the collection that was backed up or in those that it was restored from.

The times in two logs cannot be compared, so they are ordered by checkpoints. After a delete or a drop, the
gateway notes how far that log has got, then takes a strong snapshot of each related collection, and stores the pair.
A write that is later than such a snapshot certainly followed the delete. In any other case the delete wins, with a warning if the clocks put
the write later or the record has a gap. Backups copy the record and the checkpoints ([bug 126](bug-126-record-of-writes-expires.md)).
[Bug 149](bug-149-order-of-write-and-takedown-unrecorded.md) has since replaced the checkpoints, and their cost, with positions that each change carries.

## Tests

`TestARestoreKeepsARowThatWasWrittenAfterItsTakedown`, `TestARowThatIsWrittenBetweenATakedownAndADropIsKept`, `test_restore_keeps_a_row_written_after_its_takedown`
and `test_restore_keeps_a_takedown_though_the_originals_clock_gains`.

The fuzzer uses its copies' names again. Its model now follows the deletes that an original takes too late for its copy: when the name is used again, such a row must be missing
unless it has been written since, and must be there if it has.

## Cost

A collection that was restored, or that a copy was restored from, writes one more file for each shard in each seal, of 17 bytes a row, kept for 7 days. While it takes deletes,
each gateway also writes up to one empty file a second for each live relative. Its drop waits for those, for up to 5 s if a relative is stalled. The time was not measured.
The catalog has four new optional fields.

A write that came before the delete's checkpoint still lost, with the warning. That was [bug 141](bug-141-write-just-after-a-takedown.md).

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
