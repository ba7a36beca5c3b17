# Bug 41: the rows of a new category were not found, and the recall metric did not show it

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

After a new category or language arrived, searches for the new rows' own vectors found 55 to 94% of them. Recall there stayed at
0.39 to 0.81, while `tidewater_search_recall` said 0.95. No fault was needed.

## Cause

Routing assumed that every row is in its nearest cell. A new category has no cells, so its rows scatter over the old cells of many
regions. Once one of those regions is compacted, it has hundreds of centroids that are nearer to all of them. Searches went only
there, and the rows in the other regions, sealed or growing, were out of reach.

Compacting those regions did not always help. Eviction compared a row only with the centroids around its old cell, and k-means only
with the 48 nearest to that cell. The new centroids were far from both.

The recall sample was compared with a deeper search along the same route, which missed the same rows.

## Fix

**Invariant: a row is in its nearest cell among those of its own region and of every region up to that region's horizon. Every
centroid records how far it has moved since each horizon.** The horizon is the highest region ID in the view from which the region
was compacted. Both are in the region's base file ([lineage.go](../../internal/index/ivf/lineage.go)).

Suppose that a centroid is at a distance d from a row, and has moved by m since the horizon of the row's region. Then some centroid was
within d + m when the row was placed, so the row's cell is too. A route includes each region's nearest cell if it is within that bound,
and the next nearest as far as its usual margin. Where centroids have hardly moved, the ordinary route already reaches the bound, and
nothing is added.

This uses only the regions of the view being searched. So it does not depend on which regions have been compacted, in what order, or
on anything that a coordinator remembers. A stale tag is harmless, since it was made from a view that had every region up to the horizon.

Compaction now establishes the invariant. Clustering ends by comparing each row with all of the region's centroids, and eviction looks
up a row that is far from its centroid in the whole table.

A recall sample is now compared with a search of every cell and every growing row, which does no routing.

We did not compact the neighbours together with the first region. Rows keep arriving under old tags meanwhile, and nobody knows which
regions hold a few stray rows without reading them all.

Three limits remain. "Nearest" means as nearly as the table finds it, which looks in the ten or so regions with the nearest middles. A
route grows to about twice its length at most. And rows that 624ed7e had already hidden stay hidden until their region is compacted,
because its files have no lineage. So the planner compacts each such region once, by itself, after the upgrade.

## Tests

- `TestRowsStayReachableAsMarketsArrive` runs real seals and overlapping compactions under all three metrics, and checks every view.
- `TestTheRecallMetricSeesRowsThatRoutingCannotReach`. It replaces `TestTheSampleOfASweptSearchDoesNotProbeEveryCell`, which required the old reference.
- The fault scenario `new-markets`: three markets under churn, a kill during each, and then a compaction of every region.
- `test_rows_of_a_new_market_are_found_by_their_own_vectors` and `test_recall_in_a_new_market`.

## Cost

A base file has 32 more bytes for each cell, which gateways and index nodes keep in memory. Old files are still read, but 624ed7e cannot read new ones.

A sample costs in proportion to the collection. A gateway rests 5 µs a cell after each, so a large collection is calibrated more slowly,
and probes more cells until it is.

These figures are from one run of each, on two cores of a busy machine, with the fixes for bugs 42 to 45 and 108 as well. The first two rows are
the processor time of the gateway and the query nodes over 12,000 searches, after 8,000 more, on the data of `test_recall_in_a_new_market`.
The rest are from `go test ./internal/role/coordinator/planner -run '^$' -bench Churn -benchtime 1x -args -rows 600000 -effort 70 -churn 1`.

| | 624ed7e | Now |
|---|---|---|
| A query among 400,000 ordinary rows | 470 µs, 63 cells | 494 µs, 72 cells |
| A query in the new market | 2,099 µs, 1,155 cells | 1,226 µs, 374 cells |
| Rows rewritten for each one loaded, until at rest | 1.9 | 1.7 |
| Rows rewritten for each one inserted under churn | 2.6 | 2.6 |
| Jobs' processor time for each row loaded, and for each under churn | 15 µs, 21 µs | 19 µs, 26 µs |
| Rows scanned at one effort, and recall, at rest after the load | 19,600, 0.979 | 27,700, 0.984 |
| The same at the end of the churn | 25,000, 0.965 | 27,200, 0.969 |

The cells are the gateway's mean over recent searches. Nothing was measured in a large cluster.

## Review

See the [independent review](../reviews/review-of-the-fixes-to-recall.md).
