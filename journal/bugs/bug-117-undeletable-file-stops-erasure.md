# Bug 117: one file that could not be deleted stopped the erasure of others

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The store refused to delete one old file. Other files that held overwritten rows then piled up, while `status` exited with 0.

## Cause

The first failure cancelled the rest of a round of deletions, and that file came early in every round.

## Fix

A [round](../../internal/role/coordinator/planner/store.go) tries every file, and goes on to prune views and look for orphans. If rounds have left a file behind for a minute, the coordinator reports the problem `erasure_stuck`.

## Tests

`TestAFileThatCannotBeDeletedHoldsUpNoOther` and `test_undeletable_file_does_not_stop_erasure`. `TestAFileThatStaysUndeletedIsReported` checks the report.

## Cost

None.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
A [later review](../reviews/review-of-the-round.md) found the same mistake in the sweep of dropped collections, which is [bug 164](bug-164-undeletable-file-of-a-dropped-collection.md).
