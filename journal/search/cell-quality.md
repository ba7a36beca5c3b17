# Better cells: what was tried

A search's cost follows the cells that it probes and the rows in them. We looked for an index that gives the same recall
for less. Only more rounds of k-means were kept. The other ideas are recorded here with their numbers.

To compare them we count a cell as 200 rows, for its routing, its place in a message, its lookup table and its first cache misses.
That figure is an estimate. Profiles from before the scan and the routing were made leaner suggest 250 to 500.

## A static collection

The prototype had 10M rows of the synthetic data in 223 regions, and 2,000 queries. It ranked the cells by exact distance, and counted
the cells and rows that hold 96% of the true top 10. Each line is one run, and we expect about 3% of noise.

| Index | Cells | Rows | Cost |
|---|---|---|---|
| Cells of 256 rows, each region clustered by itself | 194 | 50,200 | 89,000 |
| Rows moved to a nearer cell across the regions' borders | 146 | 36,900 | 66,100 |
| Clustered and moved a second time | 133 | 33,800 | 60,400 |
| **A third time: the baseline for the lines below** | 128 | 32,600 | 58,200 |
| Cells of 128 rows | 182 | 23,400 | 59,800 |
| Cells of 512 rows | 92 | 46,400 | 64,800 |
| Cells ranked with a bias by radius and size, best of 14 settings | 126 | 32,400 | 57,600 |
| A second cell in the same region, for the best 25% of rows | 98 | 31,700 | 51,300 |
| The same for 50% | 85 | 33,100 | 50,100 |
| The same for all rows | 76 | 39,400 | 54,600 |
| The same for 50%, with cells of 128 rows | 112 | 22,000 | 44,400 |
| A second cell in any region, for 25% | 73 | 23,700 | 38,300 |
| The same for 50% | 56 | 21,900 | 33,100 |
| The same for all rows | 46 | 23,500 | 32,700 |

**The cell size is already at a flat optimum.** The product of cells and rows is about the same at every size, so the best size is the one at which
a cell's rows cost as much as the cell does.

**A second assignment (SOAR)** chose each row's second cell by the squared distance plus the squared part of the new residual that lies along the first.
Without that term, half of the rows gave 93 cells and 36,400 rows. The rows with the least loss, relative to their first cell, were given a second.

- Within a region it saves 14% of this cost, which is about 40% of a query, for 12 more bytes a row. That is an upper bound. A second entry has a longer
  residual, and so a looser bound and more reranks, and its fine code lies in another cell. With thousands of regions, fewer of a row's neighbouring cells are in its own. We estimate
  a net gain of 3 to 5% of a query. **It was not built**, because the scan and the stopping rule that it changes were both being rewritten at the time.
- Across regions it saves 34 to 43%, and is the best lead that we found. But the second region may be on another machine, so it needs a whole second row: a quarter or a half
  more memory and compaction. Counts, exact searches, gets and the checks of a compaction's rows all rely on a row being in one region. It was not built either.

## Under drift

`BenchmarkChurn` ran the real planner and jobs on 2M rows, and then inserted 1.5M with drifting categories and deleted a quarter as many.
We changed its report for these runs, to interpolate the cells and rows at a recall of 0.96 over 4,000 queries, spread over the last 2M rows' categories.
The two figures are for the second and the last third of the inserts. Each line is one run.

| Variant | Cost | Rows rewritten for each inserted |
|---|---|---|
| Three rounds of k-means against all of a region's centroids, as before | 43,800; 51,600 | 1.4; 3.0 |
| **Six rounds against the nearest 48** | 43,100; 47,400 | 1.4; 3.2 |
| The same, with cells of 200 rows | 42,800; 50,400 | 1.5; 3.1 |
| Regions rewritten at half the growth | 41,000; 45,300 | 5.2; 4.0 |
| Regions rewritten at 1.5 times the growth | 43,900; 48,600 | 1.5; 1.4 |
| A cell is crowded at two cells' worth, not four | 42,500; 47,900 | 3.0; 4.7 |
| Crowded cells trigger nothing | 43,100; 48,500, with a cell of 7,325 rows | 1.4; 2.6 |
| Outlying cells are not dissolved | 43,600; 50,200 | 1.5; 1.8 |

We had expected that rewriting hot regions sooner would pay. It buys about 5% of the scan for twice the rewriting, and rewriting later costs about 2%. At the costs in
[Cheaper compaction](../handoff/cheaper-compaction.md) both come out about even, so the triggers stay as they were. Holding the cells closer to one size (splitting the largest when it has 2.5 times
the rows of the smallest, not 4) changed the cost by under 1%.

About a tenth of the neighbours were not in their nearest cell, nearly all of them because it was in another region. Placing every one perfectly would have saved 4 to 6%.

Our first batch of these runs shared its true neighbours between variants whose queries differed slightly. It showed differences of 20% that were not there, and was repeated.
The figure for misplaced rows comes from that faulty harness, but compares two placements within one run.
