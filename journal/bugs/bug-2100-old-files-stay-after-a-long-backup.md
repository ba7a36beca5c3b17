# Bug 2100: After a long backup, old files were never deleted again

State: fixed

Found by: an independent review of the design, as D1. 9f9d0494 has it too.

## How it showed

A backup of a few hours left a store that grew without end, in which deleted rows were never erased. `status` passed.

## Cause

There were three.

1. A backup's hold stopped all deletion and all pruning of views, so files piled up for as long as it ran.
2. A round of collection began by listing every file, and had 30 s for everything. Past about 300,000 names it deleted nothing, so the next round had more to list.
3. A round that failed before it could delete cleared `erasure_stuck`.

## Fix

1. A backup's hold now [lists its view's files](../../internal/storage/view/hold.go), and spares only those. Views are pruned meanwhile.
2. The coordinator's work on the store is [given up only when it stops making progress](../handoff/deadlines-on-progress.md). A page of a listing that fails is asked for again for 15 s.
3. A round that fails in any way for a minute is reported as `erasure_stuck`.

A listing may now take minutes, so a hold's term begins when the round that found it ends. Counted from the round's start, a new hold could have expired before anyone had seen it.

## Tests

`TestABackupHoldsOnlyItsOwnFiles`, `TestOldFilesAreDeletedHoweverLongTheirListingTakes`, `TestOldFilesThatCannotBeListedAreReported`, `TestS3ListingGoesOnFromAPageThatFailedAndReportsItsProgress` and `TestASnapshotHoldsItsViewsFilesOrElseAll`.
The review's own case, on a real cluster and a store that lists one name in 100 ms, passes in 88 s.

## Cost

A backup writes its list once a minute, at about 50 bytes a file. No cluster version is needed: an older coordinator takes the list for a hold on everything.
If the store has no room for the list, the backup holds everything, as before.

An iterator's hold still stops pruning, for an hour at most. The sweep of dropped collections still has ten minutes for its listing, and deletes one file at a time.
