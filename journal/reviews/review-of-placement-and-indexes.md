# An independent review of the fixes for bugs 68, 157, 158, 168 and 170

Each figure is from one run on two cores of a busy machine.

## Found and fixed

**Bug 168: rows were missed if one region was found damaged while another was being compacted.** That compaction had traced its centroids to the damaged region's,
and later rows were placed without regard to those. In a constructed case with real index jobs, all 20 such rows were missed. It needs two regions with centroids for the same
distant category, and did not show with ordinary rows and regions chosen at random. Damaged and overgrown regions now share [one rule](../../internal/role/coordinator/planner/outdated.go).
The test is `TestRowsAreFoundIfAnotherRegionIsFoundDamagedDuringACompaction`.

**Bug 158: no compaction was committed while regions kept becoming overgrown.** Each such region had every compaction begin again, without a limit. With the limit lowered to 4,000 rows,
`new-markets` discarded 190 compactions, 29 of them of one region, and its compaction of every region had not ended after two minutes, when the run was stopped. A second attempt now traces its centroids
to no others, so it cannot be outdated. With the same seed and limit, that step then took 71 s, and the scenario passed. Searches near such a region probe up to twice as many cells until
its neighbours have been compacted, as they do in a new category. The test is `TestACompactionIsCommittedWhileRegionsKeepBecomingOvergrown`.

## What held

- `new-markets` passed before these changes. With the limit at 4,000 rows, at least 799 of 800 rows were found at every verdict, through kills of an index node, a query node and the coordinator.
- Bug 68: 60 new copies of a vector were sought by filtered searches, among 900,000 rows of which 99% were copies, and among 400,000 of which 2% were. None was missed, growing or sealed, and the counts were right.
- Bug 157: 826 strong counts through two gateways were right. Meanwhile keys were deleted and listed again, bulk deletes kept arriving, and the index node was paused and resumed.
- Bug 170: 16 searches with a costly filter on 3 KB of JSON returned exactly the rows of a model, while rows were replaced and added. That is a small sample. In reading the code, we found no way for a search to see an unfinished index.

## Left open

[Bug 157](../bugs/bug-157-first-count-after-a-bulk-delete.md) says where its time goes, and has a test for what remains.

By reading only: a gateway that cannot read a region's centroids tags rows without them, a little before a view marks that region. A compaction that is committed in between is not repeated.
That has since been fixed, as [bug 187](../bugs/bug-187-tags-from-a-gateway-that-lacks-cells.md).
