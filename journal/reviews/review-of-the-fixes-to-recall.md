# An independent review of the fixes for bugs 41 to 45, 108 and 109

Each figure is from one run on a real cluster, on three cores of a busy machine.

## Found and fixed

| Bug | What was tried | Before | Change | After | Test |
|---|---|---|---|---|---|
| 41 | 624ed7e hid a new market's rows, and the cluster was then upgraded | 97% were found by their own vectors, and nothing mended that | New base files are named `.v2.base`, and the planner compacts any region with an older name | 100%, once compaction was at rest | `TestARegionThatPredatesLineageIsDueForCompaction` |
| 42 | Every sealed row had a near-duplicate that was still growing | Recall@1 was 0.75 under L2 and 0.64 under IP | For a limit of up to 5, every row is scored from the disk | 1.00 and 0.98 | `TestASealedRowIsRankedRightAgainstAGrowingNearDuplicate` |
| 43 | 50 long rows were still growing, beside 200,000 sealed ones | Recall@10 was 0.60 to 0.70 | The growing side lists its longest rows too | 0.99 | `TestALongGrowingRowIsFoundOnceWhicheverCellsAreProbed` |
| 44 | Searches for a vector with 200,000 exact copies, under IP | Each read them all, in 1.2 to 1.8 s | The old limit applies once enough rows are as good as the query itself | 0.2 to 0.3 s | `TestASearchForAVectorWithManyCopiesReadsALimitedNumber` |
| 44 | Searches within a burst of 200,000, beyond the cache of vectors | They took 6 to 8 s under L2, and timed out after 10 s under IP | The old limit applies to fetches from the store. The query's own row is known by its hash | About 3 s under L2, and 3 to 6 s under IP | `TestASearchWithinABurstFetchesALimitedNumberFromTheStore` |
| 44 | Reading the code | Such a search did not end when its caller left, or move to the queue for long searches | Reads from the disk check for that | | `TestASearchWithinABurstCanBeInterrupted` |

These cost one rewrite of every region after the upgrade, up to seven reads from each node's disk for a search with a limit of up to 5,
and up to 128 more codes scored in each shard under IP. The time was not measured.

## Left open

[Bug 136](../bugs/bug-136-tiny-rows-already-stored.md): tiny rows that are already stored. It has been fixed since.

## What held

- Base files written by 624ed7e opened, and gave the right vectors and scores with no cache of vectors. Refinements are wiped at every start, so none has the old hash.
- 240 long rows arrived among 1,200,000, after the gateway had been calibrated without them. Each hundred searches had a recall@10 of at least 0.99.
- While sixteen callers searched within a burst, no other caller's search failed. The slowest took 1.5 s. Their own searches often failed.
- `TestTheRecallMetricSeesRowsThatRoutingCannotReach` fails if the reference search is routed. The test that it replaced required just that
  routing, so it had to go. No test now bounds the cost of sampling.
- The reference search was only read, not attacked. Each gateway runs one at a time, and it leaves a query node's queue for slow searches after 200 ms.
  One sampler serves all collections, so a very large one makes the samples of the others rarer.
