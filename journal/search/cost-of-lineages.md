# What probing lineages costs

## The problem

A search also probes the cells in which rows were placed before nearer centroids existed ([bug 41](../bugs/bug-041-new-market.md)). `searchbench` has no lineages, so it never showed that cost.
We profiled a cluster of 1.5M × 128 on four cores, at 3,000 queries a second with deletes equal to inserts. Adding those cells took 3.6% of all processor time, or 27 µs a query, which was nearly half of the routing.

## A wrong guess

We expected the cost to lie in opening the older regions again, and planned to reuse the first scan's bounds. That search was only 1.4%. The other 2.2% was a Go map and two comparison sorts, which merged its cells into the route.

## The change

`routeMerger` uses a small open-addressed table that is reused, and `kernel.Order`, which has no branch that depends on the data. A test holds it to the same routes as the old code.
`BenchmarkMerge` adds 240 cells to a route of 120. In three runs on a busy machine the old code took 69, 70 and 73 µs, and the new 5.7, 5.9 and 8.1.

## What is left

The search of the older regions, about 11 µs. It scans regions that the route has just scanned, once for each step of the nearest centroid, and reranks up to 16 centroids in each.
Keeping each opened region's bounds and scores for the length of a search would save most of that. They cannot be reused under IP, where the route's scores are products.
