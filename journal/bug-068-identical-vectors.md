# Bug 68: compacting identical vectors takes quadratic time, and stopped inserts for 30 s

State: partly fixed

## How it showed

Compacting identical vectors takes quadratic time, and stopped inserts for 30 s. It broke P57 of [the
promises](../docs/promises.md).

## Cause

The copies of one vector fill many cells with the same centroid. The last round of `twoLevels` looked up every row's nearest cell,
and a lookup scores every centroid that ties. That took time in proportion to rows times cells.

The review also once saw such a region fail to split. If a few other rows were mixed in, they pulled the centroids slightly apart, and
`moveToNearest` then gathered every copy in the one nearest cell. A region is split by whole cells.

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

**What remains.** On a real cluster of four cores, a backfill of 1.5 million rows, 99.5% of them identical, still stopped inserts for 10.3 s,
against 0.1 s for distinct rows (one run each). A second run with identical rows had no pause of 5 s.
The region did split. The cause has not been found. `Table.Nearest` and the lookups in `evict` still score
every tied centroid for each row, and all the rows go to one region; a profile of the index node is the next step.

## Tests

`test_inserts_go_on_during_a_backfill_of_identical_vectors` is expected to fail. These pass:
`TestIdenticalRowsAreClusteredAsFastAsOthers` and `TestCopiesOfAVectorDoNotGatherInOneCell`.

## Cost

Each oversized cluster costs two more passes over its rows. No format changed.
