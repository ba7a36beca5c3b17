# A review of damage and full disks

An independent review tried to break the fixes of bugs 58, 64, 65, 111 and 112.

## Found and fixed

**Rows that were sealed while a region was damaged could not be found.** An index node that could not read a region's centroids put that region's
rows in its neighbours. A gateway that still had the centroids looked for them in the damaged region. While the file could not be mended, as in a large
collection, searches for their own vectors missed 22 of 300 new rows, which broke P22 of [the promises](../../test/promises/promises.md). The fix of bug 64 had caused this.

A seal's view now marks the region as damaged. Every node then leaves its cells out and scans it whole, until it has been rewritten. The mark outlives a
change of coordinator. A view with such a mark is stored as version 4, which older programs refuse; other views are as before. The cost of the scans was not measured.
The tests are `test_rows_sealed_while_a_region_is_damaged_are_found` and `TestASealMarksADamagedRegionUntilItIsRewritten`.

**No unit test needed the deletion of a failed seal's files.** `TestAFailedSealsFilesGoWithoutAView` now does.

## What held

- No discard deleted a published file in 40 seeds of `TestDiscardsSpareAViewWhosePublicationIsInDoubt`. Its publications fail before or after they take
  effect, while jobs fail, nodes die and coordinators stall. It fails if the planner is made to discard a proposed seal.
- Deleting every row let sealing resume in a bucket of 12 MB with 40,000 rows of 128 dimensions, and in one that had been full for 25 s.
  It let inserts resume in a folder of 32 MB with rows of 32 dimensions. Each was run once.
- The tests of the gateway, blob, sealed and node packages, and the three of a failed etcd member, pass under the race detector.

Mending from owners' rows, the deletes of a region that a seal leaves out, and the replacement of an etcd member were read, and no way to lose a row was found.

## What is left

- A bucket of 3 MB with 60,000 rows of 8 dimensions did not drain after they were all deleted. Each key has several records, in the seal, the delta and the
  records of takedowns and last writes, and those needed more than the 0.3 MB that was left. Nothing keeps room for deletes in a store that cannot be measured.
- A compaction that began before its region's damage was reported still traces its centroids to the old ones. Rows that are sealed during it may be harder
  to find until their own region is compacted. This has since been fixed, as [bug 168](../bugs/bug-168-damage-found-during-a-compaction.md).
- Each abandoned etcd incarnation keeps its memory and its database file, so a fatal error that keeps recurring leaks them about once a minute. [Bug 175](../bugs/bug-175-failed-etcd-members-leaked.md) has since bounded that.
