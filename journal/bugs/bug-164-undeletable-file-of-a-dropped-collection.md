# Bug 164: one file that could not be deleted kept every dropped collection in the store

State: fixed

Found by: the independent [review of the round's changes](../reviews/review-of-the-round.md).

## How it showed

The store refused to delete one file of a dropped collection. The rows of that collection, and of others that had been dropped, then stayed in the store, and no problem was reported.

## Cause

As in [bug 117](bug-117-undeletable-file-stops-erasure.md), the first failure ended the round, and that file came early in every round. The expiry of the record of
takedowns and the removal of inherited records had the same mistake.

## Fix

They all [try every file](../../internal/storage/blob/delete.go). A [sweep](../../internal/role/coordinator/chores.go) may take ten minutes instead of 30 s, so that many held files cannot use up its time.
If sweeps have left a file behind for a minute, the coordinator reports `erasure_stuck`. The pause between them grows to a minute.

## Tests

`TestAFileThatCannotBeDeletedKeepsNoOtherOfADroppedCollection`. The report was checked by hand on real processes, with an S3 store that answered 403.

## Cost

A sweep that meets a store which hangs takes longer to give up. It was not measured.

## Review

An independent review found that the fix deleted nothing unless `logs/` could be listed too, which had not mattered before. The sweep now deletes whatever it could list
(`TestAFolderThatCannotBeListedKeepsNoRowsOfADroppedCollection`).

It also read the other loops that delete. A ledger's pruning still stops at the first record that it cannot delete. Those records hold no rows, so that costs only space.

See [the independent review](../reviews/review-of-the-last-fixes.md).
