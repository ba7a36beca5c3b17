# Bug 108: rows in tight, distant clumps were not found by their own vectors

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With three clumps that lay 1,400 times as far apart as they were wide, about half of all loads left 5 to 10% of the rows unfound.

## Cause

Both the clustering and the routing table round to bytes, relative to the middle of a region. If a region spans two such clumps, one
step of a byte is wider than a whole clump. So rows were not put in their nearest cells. And the region's centroids seemed to be far from
every query, so they lost to those of any region that had cells in the same clump and nowhere else.

## Fix

The last pass of the clustering uses the bytes only to list the centroids that may be nearest to a row, and measures those exactly. The table
keeps a region's centroids as float32 too, if any two are so close together that rounding matters.

## Tests

`TestRowsInDistantClumpsAreRoutedToTheirOwnCells`, and `test_rows_in_distant_clumps_are_found_by_their_own_vectors`.

## Cost

Such a region takes about five times the usual memory in the table. So does one with a burst of near-duplicates. The last pass is included in
the figures for [bug 41](bug-041-new-market.md).

## Review

See the [independent review](../reviews/review-of-the-fixes-to-recall.md).
A [later review](../reviews/review-of-the-round.md) inserted 80,000 rows clump by clump, in 2, 7 and 40 clumps, under L2 and COSINE. It deleted a third, compacted them, and restarted the query nodes. Each of 5,982 searches found its row among the first ten.
