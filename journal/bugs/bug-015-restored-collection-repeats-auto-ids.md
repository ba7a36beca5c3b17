# Bug 15: a restored collection gave out IDs again

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A restored collection gave out IDs that its original had given out after the backup. Deleting those in the original then made a later restore leave out the copy's rows.

## Cause

Each collection counted its own blocks, and a copy went on from the count in the backup.

## Fix

One [counter](../../internal/storage/catalog/autoid.go) in the catalog serves the whole cluster. It starts above any block that 624ed7e can have reserved there. Blocks have 2^28 IDs
instead of 2^32, so that 33 million of them stay exact in JavaScript.

Nothing can know what another cluster gave out after a backup. A collection that is restored from one skips ahead by at least a quarter of a million blocks, and
[never overwrites](bug-014-auto-ids-overwrite-rows.md) a row in any case.

No rule could make that certain. Any number of clusters may restore one backup without hearing of one another, or of what its original does next. They all start from the same bytes, and differ only
in their random 128-bit cluster IDs, which no mapping can keep apart within a 64-bit key. The margin is certain between an original and one copy until the original's counter has moved by that much.

## Tests

`TestAutoIDsAreReservedAcrossTheCluster`, `test_restored_collection_does_not_repeat_auto_ids` and `test_restore_keeps_rows_whose_auto_ids_a_relative_also_gave_out`.
The Go test fails if each collection counts for itself, and if a copy from another cluster does not skip ahead.

## Cost

The catalog has a new optional field.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md), and a [later one](../reviews/review-of-the-gaps-in-restores.md) of the argument above.
