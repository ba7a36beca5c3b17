# Bug 168: rows are missed if they are sealed while a region is compacted and found damaged

State: fixed

Found by: the independent [review of damage and full disks](../reviews/review-of-damage-and-full-disks.md).

## How it showed

[An independent review](../reviews/review-of-damage-and-full-disks.md) of [bug 64](bug-064-damage-found-by-a-gateway.md) saw this by reading. A region's compaction had read its file, which a seal then could not read.
In a test with real index jobs, 49 of the 66 rows that were sealed meanwhile lay in no cell of the shortest route for their own vectors, against none of the older rows.

## Cause

The seal put that region's rows in its neighbours. The compaction's outputs said that their centroids had barely moved from the old ones, so a search had no reason to look next door.

## Fix

If a region has been marked as damaged since its compaction began, the outputs [inherit](../../internal/role/coordinator/planner/outdated.go) the mark. Searches then leave out their cells and scan them whole,
until a second compaction has drawn centroids that are not traced to the old ones. The outputs are not discarded, since they may be the only sound copy of their rows.
The compactions of sound regions that were under way are done again, since they too may have traced centroids to the damaged region.

## Tests

`TestRowsSealedDuringTheCompactionOfADamagedRegionAreFound` and `TestRowsAreFoundIfAnotherRegionIsFoundDamagedDuringACompaction`. It was not reproduced on real processes.

## Cost

Such a region is rewritten twice, as is any other that was being compacted at the time. This was not measured.

## Review

See the [independent review](../reviews/review-of-placement-and-indexes.md).
