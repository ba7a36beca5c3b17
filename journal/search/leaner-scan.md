# A leaner scan of the cells

## The problem, and how we knew

The search of sealed cells was the largest single cost of a query. With five million rows on six
cores at 3,000 queries/s, the query nodes took 0.44 of the 1.04 ms that a query cost, and 69% of
their profile was the search. On twelve machines with 60 million rows it was 38% of all CPU.

Only a third of the search was the scan itself. The rest was planning (13%), building tables (14%),
picking out rows and fetching their records (14%), reranking (8%), and finding the regions.

The aim was to halve it. **We got about a quarter off**, and the last section says what is left.

## The cause

The search waits on memory. A small C program that only reads random pieces of 5 KB, the size of a
cell, took 275 ns a piece on one machine and 325 on another. The search took 550 ns for each further
cell, because memory stood idle while it sorted cells, built tables and reranked. It also visited
too many pages. A cell's header, its list of runs, its centroid and its blocks lay in four places,
and in these nested virtual machines a miss in the TLB costs more than a miss in the cache.

No test was wrong: this is a matter of speed. But `test/searchbench` loads every cell in one piece,
so it could not show what appended rows cost, and its times vary too much to show a gain of 5%.

## How it was measured

One binary took 165 µs a search and 213 µs a minute later, because other machines share the memory.
So a throwaway harness linked the old and new packages into one process, each with its own indexes,
and switched between them every hundred queries. Ratios then repeated to within about 0.03 in
minutes that were alike. Unless said otherwise, figures are for 12 million rows (2 GB of codes),
135 cells and 13 results a query, on one thread of an 8-core EPYC virtual machine.

## What each change gained

The ratio is the time of a search over that of 407823f. Each row includes the rows above it.

| Change | Ratio | What it let us delete |
|---|---|---|
| Encode the query for a cell in one routine; rerank the least bounds first; rotate once | 0.89 to 0.92 | The special case for the first batch of rows, and its handling of overflow |
| Scan the cells in the order named, and select rows inside the scan's kernel | 0.78 | The sort of the cells, and the second visit to each centroid |
| Prepare the query for the next cell before scanning this one | 0.74 | |
| Keep a copy of the centroid just before the cell's blocks, and the first run in its header | 0.71 | One heap object for each cell |
| Widen the bound from 2 to 2.2 standard errors, which restores the recall | 0.77 | |
| Touch the first page of 16 cells together | 0.93 of the row above | |

The first three changes of the first row were not timed apart. In the earlier profile of a real
node, rotation was 2% of the search. The prefetching of regions in `sealed` is outside this harness,
and was not timed by itself either.

A row takes 3 bytes more than before, nearly all for the second copy of the centroid.

The changes are be3454c, f33dcc3, 81e8738, 01a5ce1 and dff0281. Together, at the same recall:

| | 135 cells | 410 cells |
|---|---|---|
| One thread | 109 µs against 155: 0.70 | 272 against 436: 0.62 |
| Four threads | 122 against 159: 0.76 | 318 against 439: 0.73 |

An earlier run, without the last row of the table, gave 0.77, 0.71, 0.83 and 0.76, and 0.79 with
AVX-512 turned off.

## In a running cluster

A local cluster on six cores held 6.4 to 7.6 million rows, and took the standard workload at
4,000 queries/s for 30 seconds. It was restarted with each build in turn, so the collection grew from
run to run, by about 3%, which slightly favours the build that ran first in each pair.
The builds are b3e3f13 without and with these changes. Every run passed.

| Run | Search, µs a query | Query nodes, ms a query | Gateways, ms a query | Recall |
|---|---|---|---|---|
| With | 240 | 0.383 | 0.453 | 0.968 |
| Without | 259 | 0.415 | 0.394 | 0.964 |
| With | 228 | 0.371 | 0.420 | 0.964 |
| Without | 349 | 0.482 | 0.438 | 0.968 |
| With | 275 | 0.422 | 0.464 | 0.969 |
| Without | 382 | 0.522 | 0.464 | 0.968 |

On average the search fell by 25%, and the query nodes' CPU by 17%. The gateways' code did not
change, so their column shows the noise. Two earlier pairs, before regions were repacked for
fragmentation and before pages were touched together, gave only 13% and 12% off the search.
The extra repacking costs about 5 µs a query.

## Fragmented cells

Rows that deltas append take a block of 16 wherever the index has room. With the last 6%, 16% and
40% of the rows appended in random order, a search took 1.09, 1.17 and 1.45 times as long as on a
packed index. Only deletes used to make a region repack, so a region that mostly grew stayed
fragmented until compaction. It now repacks once its cells have an extra run each, which is about
6% of growth, provided that it has been probed enough to repay the copying.

## What did not help, and wrong guesses

- **Reranking the least bounds first saves few reranks at equal recall.** At 2 standard errors it
  cut them from 317 to 237, but lost 0.07% of recall, which takes about 2% more cells to win back.
  The old order had been lenient with the nearest cells, where that pays. At the same recall the
  count is 281, and with 400 cells it is 388 against the old 374. The gain is that records are
  fetched in batches, and that the cells need no sorting.
- **A wider bound for the first cells and a narrower one for the last** saved 12% of the reranks, or
  about 3% of the time, at the same recall. It was left out, because recall would then depend on the
  order in which cells are named.
- **Order still matters a little.** With regions in order of ID, not nearest first as gateways send
  them, a search took 7 to 10% longer.
- **Interleaving the prefetches of eight cells** made the C program a third faster, and the search
  no faster: 0.94 against 0.89 to 0.92.
- **Touching the pages of the records first**, as for cells, gained under 1%. Those prefetches are
  already close together.
- **The distances of the prefetches**, the size of a batch of reranks, and the level of cache that
  is asked for each moved the ratio by 0.03 or less.
- **One table for a whole query** was not built. Encoding and tables are now 8% of the search, and
  mostly overlap with waiting. Such a table would need a further constant for each row, and its
  error would not shrink inside a tight burst of rows.
- **Ordering a cell's rows by the length of their residuals** cannot skip blocks, by arithmetic.
  At typical distances a row must have a cosine of 0.67 to 0.70 with the query's residual to be a
  neighbour, whether its own is short or long.
- **One test passed by luck.** `TestOrdinarySearchNeitherAllocatesNorReads` failed when the wider bound
  found a neighbour that the search used to miss, which made the ranking a close call. On its data
  both builds read originals for 71 queries of 200. Its neighbours are now placed apart.

## What is left

The search must now read fewer bytes to get much faster. One way was tried offline, on five million
rows, and not built. Split each cell recursively in two, so that a block holds 16 similar rows; keep
a short code of each block's mean; and skip a block whose mean is farther from the query than the
last probed centroid. The noise of those short codes was simulated.

| | Cells | Blocks scanned | Recall |
|---|---|---|---|
| As now | 107 | 1,763 | 0.9706 |
| Skipping blocks | 107 | 894 | 0.9655 |
| Skipping blocks | 134 | 1,129 | 0.9748 |

At equal recall that is about a third fewer bytes, for a tenth more cells to route. It would visit
as many pages as before, and repacking would have to keep the groups, so we estimate that it would
take 15% off the search at best.
