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

Those are from `go test -bench Table ./internal/router`, on made-up centres.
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

The last two columns are interpolated. The power is now a sixth, which gives 60 here.
