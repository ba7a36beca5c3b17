# The routing table

Every query needs its hundred nearest cells out of 40,000, and every inserted
row its nearest one; there are 2.4 of those for each query. The table changes
every few seconds, a few regions at a time, so one graph over all centres would
always be under repair. A table is instead assembled from a piece for each region.

Figures are from `test/searchbench` at ten million rows, 39,184 cells and 250
regions, on the busy machine described in [short-codes.md](short-codes.md).

## First try: bunches

The first table (5a5e8fc) had three levels, all scored as 8-bit panels: regions,
bunches of 14 cells, and cells. With 150 cells probed:

| Bunches opened | Recall |
|---|---|
| 99 | 0.936 |
| 174 | 0.951 |
| 324 | 0.957 |
| all | 0.957 |

In this many dimensions a bunch's middle says little about its nearest member.
I expected that favouring wide bunches or regions would help; no weight on the
radius moved recall up by more than 0.0003. And the panels were over half a
megabyte a query, so routing took 50 to 60 µs, waiting on memory.

## Second try: centres as rows

A piece now holds its centres just as a cell holds rows: 20 bytes to scan and
128 to rerank (07a4867). Scanning every centre of the nearest 39 regions reads
less than the bunches did, and hides nothing. For about 110 cells it gave 0.953
in 37 µs, where bunches gave 0.949 in 52. Opening every region gives 0.955 in
about four times as long. There is less code, too.

`Route` begins with exactly the steps of `Nearest` and carries on from there, so
the cell that a row was given is always probed by a query for the same vector.

| Cells | `NewTable` | `Nearest` | `Route`, effort 100 |
|---|---|---|---|
| 4,000 | 8 µs | 6 µs | 29 µs |
| 40,000 | 62 µs | 7 µs | 49 µs |
| 640,000 | 1.2 ms | 17 µs | 95 µs |

Those are from `go test -bench Table ./internal/index/ivf`, on made-up centres.
Recall has not been measured beyond 78,000 cells.

## How many cells for this query

I took the true distances from 2,000 queries to all centres, and asked how many
cells each rule needs on average to cover 95.5% of the true neighbours. D is a
squared distance to a centre, and i its rank.

| Probe while this is under a threshold | Cells |
|---|---|
| i | 122 |
| D / the nearest D, as in SPANN | 214 |
| D / the 10th D | 100 |
| D / the true distance of the 10th neighbour | 96 |
| i × (D / the 5th D)⁶ | 95 |
| i × (D / the true distance of the 10th neighbour)⁹ | 90 |
| i, ranking by D less half the cell's squared radius | 155 |

The usual rule, a ratio to the nearest centre, is much worse than a fixed count:
a tenth of the queries take over 600 cells. Blending rank and ratio saves 22%.
Knowing the answer in advance would save only 5% more, so stopping early inside
the scan was not built. The count is held between a quarter of the effort and
twice it, so that effort means about the same on any data.

## Cell size

| Rows a cell | Cells probed | Rows scanned | Recall | Bytes a row |
|---|---|---|---|---|
| 128 | 158 | 20,300 | 0.952 | 173 |
| 256 | 109 | 27,800 | 0.951 | 166 |
| 512 | 78 | 39,300 | 0.958 | 163 |

Their times were all within the machine's noise of each other, so 256 stayed.

## Effort for a recall of 0.95

| Data | Effort | Recall |
|---|---|---|
| 1M rows, L2 | 45 | 0.952 |
| 10M rows, L2 | 100 | 0.953 |
| 1M rows, COSINE | 50 | 0.964 |
| 1M rows, IP | 140 | 0.958 |
| 1M rows, k = 1,000 | 250 | 0.953 |
| 1M rows, the harder catalogue | 100 | 0.961 |
| 300,000 rows of 768 dimensions | 50 | 0.973 |

Inner products are routed through the same codes, as distance less the centre's
squared length, with the query scaled to the length of a typical centre. They
need three times the effort, and get a fixed count. A bonus for wide regions
made recall slightly worse, and was dropped.

## Clustering

k-means rounds its rows to bytes once and assigns them with the panel kernel.
A region takes about 5 µs a row from nothing, and 2 µs from its old centres.
Sizes are only loosely held: 90% of cells had 174 to 348 rows.

## Bugs

- **One long row hid a region.** A piece's origin was the mean of its centres,
  and regions are chosen by their origins. A row 1,000 times longer than the rest
  gets a cell to itself, and that one centre pulled the origin so far that
  queries went elsewhere. I went looking after a kindred bug in the scores, and
  the test failed at once. Every origin is now a trimmed mean.
- **Groups fell below their floor**, to half the mean weight, because those
  filled last overshot and used up what was kept for the others. The reserve now
  allows for overshoot.
- **Regions of one cell** made `Nearest` open all 250 to reach its quota of
  centres, at 39 µs a row. It now opens 32 at most.

## Thousands of regions

The table opened 35 centres for each unit of effort at any size, and recall had not been measured beyond
78,000 cells. During the first large load, at 180 million rows in 2,342 regions, a spare gateway ran 800
queries at each setting, against a search of 4,000 cells. The times are of routing alone, 24 at once on
eight shared cores, and noisy.

| Centres opened for each unit | Effort 130 | 200 | 300 | 450 | Cells for 0.957 |
|---|---|---|---|---|---|
| 35 | 0.906, 90 µs | 0.936, 170 | 0.957, 211 | 0.972, 289 | 328 |
| 70 | 0.926, 124 µs | 0.953, 171 | 0.971, 242 | 0.983, 387 | about 250 |
| 140 | 0.939, 166 µs | 0.962, 255 | 0.977, 369 | 0.986, 556 | about 215 |

So what cost 0.25% of recall at ten million rows cost over 2% here, and the tuner would have made that up
by probing half as many cells again. We made the breadth grow as the 0.4th power of the number of regions,
which passed through both sizes, **and that was wrong**. Those regions were overfull, in the middle of a load.
At 302 million rows in 6,791 compacted regions, with weak owners left out, 1,000 queries gave:

| Centres opened for each unit | Effort 200 | 300 | 450 | For 0.957: cells, routing | With 1.8 µs a cell |
|---|---|---|---|---|---|
| 50 | 0.911, 170 µs | 0.941, 194 | 0.961, 281 | 460, 265 µs | 1.09 ms |
| 80 | 0.920, 174 µs | 0.947, 250 | 0.965, 352 | 430, 310 µs | 1.08 ms |
| 130 | 0.925, 252 µs | 0.951, 489 | 0.967, 540 | 400, 510 µs | 1.23 ms |

The last two columns are interpolated. The power became a sixth, which gives 60 here. [Later](fewer-cells.md) 60 proved right for small tables too.

## A table that fits in no cache

Under [the full load](../performance/full-load.md#7-the-gateways-processors) routing was a third of a gateway, and we had no
benchmark of that size. [routebench](../../test/routebench/main.go) clusters a tenth of 300 million rows into 1.2 million cells in
7,000 regions, and takes six copies of the table in turn. Its recall is how often the cell that a query's neighbour
would be tagged with is probed, over 60,000 neighbours. The machine was a very busy Xeon, so old and new ran side by side,
and each time is the sum of the best of six passes over every 50 calls. The heap was put in huge pages, as a node's is,
by a patch that the benchmark does not have. Without them old and new both took 9 to 18% longer.

| | Before | After | Recall before | After |
|---|---|---|---|---|
| `Route`, effort 300 | 192 µs | 117 | 0.9642 | 0.9646 |
| `Route`, effort 450 | 278 | 156 | 0.9797 | 0.9796 |
| The same with AVX2 alone | 303 | 177 | 0.9797 | 0.9796 |
| `Nearest` | 27 | 21 | | |
| Ten million rows: `Route`, effort 100 | 28.5 | 24.1 | 0.9524 | 0.9523 |
| Ten million rows: `Nearest` | 6.8 | 6.1 | | |

At a million rows `searchbench` showed no change in the whole search, in time or recall. Four things made the difference.

**Prefetches keep pace with the work.** They had been issued all at once, for 150 regions or 1,200 codes, and the core stalled on the
prefetches themselves. They now run a fixed way ahead, the rerank is one kernel, and a piece is one allocation where it was five.

**Regions are scored from four bits**, once their panels pass 256 KB. Reading a megabyte of panels was two thirds of a tag.
A middle is so rough a guide to a region's cells that recall did not move. The first kernel unpacked both nibbles and was
hardly faster; in the second the [whole byte](../../internal/data/vector/kernel/int4.go) stands for one coordinate. Tight clumps fall back on the panels.

**Selection is cheaper**: a radix sort for long routes, and a cutoff that interpolates.

**Regions are [opened in rings](../../internal/index/ivf/spread.go)**, until fewer than one centre in 650 is among the likeliest. At effort 350:

| Open | Centres scanned | Recall |
|---|---|---|
| A fixed number | 19,200, 26,100, 35,500 | 0.9687, 0.9709, 0.9720 |
| More for a query that is given more cells | 17,900 | 0.9691 |
| Those within a ratio of the nth cell | 30,700 | 0.9726 |
| Rings, while they yield | 18,700 | 0.9710 |

The ratio may be as good, but it depends on the data. The benchmark's regions come from one k-means, and are better than a cluster's, which come from splits. So we
also regrouped the same cells by repeated halving, which gives about the recall that the cluster had. There the rings open more, and buy recall instead of time:

| Regions | Effort | Before | After |
|---|---|---|---|
| 7,420 | 300 | 0.944, 206 µs | 0.953, 167 |
| 7,420 | 450 | 0.965, 278 µs | 0.972, 226 |
| 2,470, overfull as in a load | 300 | 0.921, 127 µs | 0.940, 168 |
| 2,470 | 450 | 0.951, 168 µs | 0.962, 165 |

A thousandth of recall is worth about six cells there. Inner products and searches of under 10,000 centres still open a fixed number.

These did not pay:

| Option | Result |
|---|---|
| Favour wide or narrow regions, or central or outlying ones | No gain in recall |
| Rerank by a bound of half a standard error, or none | 22% or 39% fewer reranks, for 0.0006 or 0.0025 of recall, which costs as much in cells |
| Seek a row's cell among half as many centres | 2.5 µs less a tag, for 0.0007 of recall |
| Let the rings go twice as far | 0.0007 of recall on the halved regions, within the noise in time |

What is left is mostly bytes: about 620 KB a query from memory, at the 9 GB/s that one core got here. Projecting the regions on their
principal axes, and 4-bit codes for the rerank, might each save a tenth. Neither was built.

### The mirror's share

A search looked up each of its cells in each shard's [chains](../../internal/storage/growing/cells.go). With 45,000 rows in 65,536 chains, half
were in use, though only 4% of cells had a row, so it mostly fetched other cells' rows. A bitmap of 256 KB a shard now comes first, with
a region's cells side by side: 21 µs a shard became 7, and 5.5 became 4.8 at ten million rows. A [map of their own](../log/growing-layout.md)
for integer keys took the history from 6.1 µs a change to 3.5. Those are from `go test -bench . ./internal/storage/growing`.

## As built at cluster version 38

[The design page](../../docs/design/index.md) has the outline. These are its details and special cases.

### Routing

A gateway turns each view into a [map of its cells](../../internal/storage/cellmap/atlas.go), whose [table of centroids](../../internal/index/ivf/table.go) gives those nearest to a vector.
With thousands of regions, the regions are themselves found through a [second table](../../internal/index/ivf/levels.go).

Compaction moves one region's centroids without reassigning the rows of others. So each region records its [lineage](../../internal/index/ivf/lineage.go): which regions its rows were compared with,
and how far its centroids have moved. From that, a search also probes the cells that were nearest when those rows were placed.
