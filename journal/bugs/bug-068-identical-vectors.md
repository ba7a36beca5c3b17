# Bug 68: compacting identical vectors takes quadratic time, and stopped inserts for 30 s

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Compacting identical vectors takes quadratic time, and stopped inserts for 30 s. It broke P57 of [the
promises](../../test/promises/promises.md). After a first fix, a backfill of 1.5 million rows, 99.5% of them identical, still stopped inserts for 10 s now and then.

## Cause

The copies of one vector fill many cells with the same centroid. That had three effects.

1. The last round of `twoLevels` looked up every row's nearest cell, and a lookup scored every centroid that tied. That took time in proportion to rows times cells.
   If a few other rows were mixed in, they also pulled the centroids slightly apart, and `moveToNearest` gathered every copy in one cell, so that the region could not split.
2. `Table.Nearest` scored those ties for each new row too. In a profile of the backfill that was 48% of the index node's time and 58% of the gateway's. The coordinator was idle.
3. Every copy went to the first of the tied cells, and so to one region. What that region gained during its compaction was routed again, all to one output, which was then due at once and larger than before.
   Seals wait for a compaction whose region has gained 320 MiB, and the backlog filled meanwhile. This was the main cause: with only the second removed, a backfill stopped for 6, 6, 19 and 16 s in turn.

## Fix

When most rows of an oversized cluster have the same vector, `splitFat` gives those rows cells of their own, whose centroids are exactly that vector.
Only the first of these cells takes part in the last round of `twoLevels`. Near-duplicates had a like cost in `moveToNearest`, which
could not tell their centroids apart after rounding. It now rounds again from an origin among them.

For 400,000 rows of 32 dimensions, in one run each on a busy machine:

| Rows | Before | After |
|---|---|---|
| Distinct | 3.4 s | 3.8 s |
| Identical | 8.8 s | 0.5 s |
| 99% identical | 11.0 s | 0.6 s |
| Three groups of near-duplicates | 6.5 s | 4.1 s |

A routing table now [maps each repeated centroid to its cells](../../internal/index/ivf/copies.go). `Table.Assign` places a copy in one of them by a hash of its key, and scores nothing.
So the regions of copies grow and split evenly, as those of distinct rows do. Other rows, and `evict`, score a repeated centroid once in each region. A search begins with the tied cells of the regions that it opens, as before, and reaches the others if it needs more rows.

## Tests

`test_inserts_go_on_during_a_backfill_of_identical_vectors` allows a gap of 5 s. In five runs on four cores, the longest gaps were 0.2, 0.3, 0.1, 1.5 and 0.1 s.
On three cores of a busy machine, 3 million rows had gaps of up to 4.9 s, which did not grow as the load went on. In a traced run on those cores, compactions were
of the usual size, and the gaps came while single seals took several seconds.

`TestIdenticalRowsAreClusteredAsFastAsOthers`, `TestCopiesOfAVectorDoNotGatherInOneCell`,
`TestCopiesOfAVectorAreSpreadOverItsCellsAndSearchesLookInAll` and `TestARowScoresARepeatedCentroidOnceInEachRegion`.

## Cost

Each oversized cluster costs two more passes over its rows. Preparing a region for routing hashes each of its centroids, and in a collection with repeated centroids each
lookup hashes its vector. Those were not measured. No format changed.

## Review

See the [independent review](../reviews/review-of-placement-and-indexes.md).
