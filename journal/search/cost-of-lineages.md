# What probing lineages costs

## The problem

A search also probes the cells in which rows were placed before nearer centroids existed ([bug 41](../bugs/bug-041-new-market.md)). `searchbench` has no lineages, so it never showed that cost.
We profiled a cluster of 1.5M × 128 on four cores, at 3,000 queries a second with deletes equal to inserts. Adding those cells took 3.6% of all processor time, or 27 µs a query, which was nearly half of the routing.

## A wrong guess

We expected the cost to lie in opening the older regions again, and planned to reuse the first scan's bounds. That search was only 1.4%. The other 2.2% was a Go map and two comparison sorts, which merged its cells into the route.

## The change

`routeMerger` uses a small open-addressed table that is reused, and `kernel.Order`, which has no branch that depends on the data. A test holds it to the same routes as the old code.
`BenchmarkMerge` adds 240 cells to a route of 120. In three runs on a busy machine the old code took 69, 70 and 73 µs, and the new 5.7, 5.9 and 8.1.

## The larger cost was in the cells that they added

That cluster's searches probed about 130 cells, where cells drawn afresh needed 70 for a recall of 0.96. We blamed the calibrator, [wrongly](cheaper-samples.md#the-calibrator-was-not-the-cause-of-the-overshoot).
Then we gave `searchbench` a `-store` flag, to search the regions that a cluster had left. Lineages added 36 cells to a route of 70, and those were worth less than the next 36 nearest.

The reach for an older region came from the nearest centroid alone, with the lengths of its steps added up. After ordinary growth that sum is 0.4 to 0.7 of the distance to the query, so the search took the nearest centroid of the region's time to be
up to half as far again, in squared distance. But steps are about at right angles to each other, and the nearest centroid is likelier than others to be one that moved.

Now several centroids are *witnesses*: the route's first eight, and the first of each other generation. Each gives a strict bound, as before, and a likely distance from the squares of its steps, and the least of each counts.
A region is not opened again if the route reaches its strict bound, and its likely distance is within 0.3 of the route's margin. In a new market every near witness has moved far, so the search is as wide as it was.

| Cells for a recall of 0.96, interpolated from 2,000 queries | 1.5M × 128 | 2.7M × 128 |
|---|---|---|
| Before | 101 | 109 |
| Witnesses, with a share of 0.15; **0.3**; 0.5 | 85; **84**; 83 | **95** |
| Lineages ignored, which is unsafe | 81 | |
| Cells drawn afresh | 70 | |

In a cluster, in one run of each build, the two gateways probed 144 and 114 cells before, and 105 and 91 after, while recall went from 0.963 to 0.968. The search of lineages fell from 24 µs to 15, and the scan kernel from 89 to 64.

Our first version doubled the rows that their own vector does not reach at the least nprobe of 8, from 4 in 20,000 to 8. So narrow a route opens few regions, and the search of older regions had been making up for it.
A route now skips regions only if it scanned 5,000 centroids, or all of them. The counts are then as before: 4 and 44 in 20,000 for the two stores at an nprobe of 8, and none at 60.

## What is left

Under IP a route's scores are not distances, so the only witness is the first cell. That was not measured.
