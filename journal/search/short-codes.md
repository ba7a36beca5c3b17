# Short codes: signs against 4-bit product quantisation (superseded in part by [one table for a query](principal-axes.md))

A query at ten million rows looks at about 28,000 rows to return ten. What is
read for each of those decides the cost of the sealed search, and what is kept
for each decides how many rows a node holds. Query nodes encode rows as they
load them, and keep appending, so encoding has to be quick as well.

All figures are from `test/searchbench` on the benchmark's data, 128 dimensions,
one thread of an Emerald Rapids virtual machine. It was shared, at
a load of 10 to 70 on 32 cores. Counts and recall repeat exactly. Times do not:
the same search took from 140 to 250 µs within one hour.

## What a row is

| Part | Bytes | Read |
|---|---|---|
| Signs of the rotated residual | 16 | for every row of a probed cell |
| Its length and a bias, 16 bits each | 4 | with the signs |
| Row number and step | 8 | for about 1% of those |
| The residual at 8 bits | 128 | with the row number |
| Part-filled blocks and pages, centres | 10 | |

That is 166 bytes, and under 175 after appends in random order. Encoding takes
0.3 µs a row, or about 1 µs with the fetch of a row from cold memory.

The signs are RaBitQ's, with one simplification. RaBitQ stores the angle between
each vector and its signs. After a rotation that angle's cosine is 0.80 ± 0.02,
which by arithmetic adds little to the code's own error, so we use the constant.

## The rival

Commit 7bda675 has 4-bit PQ, with a codebook trained for each region, in the
same 16 bytes and scanned by the same kernel. Ten million rows, 99 cells a
query, two runs of each, alternating:

| | Recall | Reranks | CPU a query | Load, a row |
|---|---|---|---|---|
| Signs | 0.9486 | 249 | 216, 228 µs | 1.3, 0.9 µs |
| 4-bit PQ | 0.9480 | 212 | 397, 537 µs | 8.9, 8.8 µs |

The times are unfair to PQ: its encoder was plain Go, and its tables, 54% of its
query, were built from general kernels. The reranks are the fair figure. PQ
saves 37 of them, worth about 2 µs, and no kernel would make 512 four-term
products a cell as cheap as the 18 ns that tables of signs take. It also needs
rows to train on before the first is added, and goes stale as they drift. It was
removed in f60c4bb. Faiss agrees about the codes: its trained, unrotated 16-byte
PQ of residuals needs a rerank of 200 on this data, as its RaBitQ does.

## How deep to rerank

There is no depth to set. A row is reranked if its estimate, less some standard
errors, beats the kth best fine distance so far. On a million rows at 80 cells:

| Standard errors | Reranks | Recall |
|---|---|---|
| 1.2 | 104 | 0.9552 |
| 1.6 | 141 | 0.9607 |
| 3 | 402 | 0.9633 |

We use 2. The same rule reranks 58 rows at 768 dimensions, about 400 on the
harder catalogue, and 7,000 for k = 1,000.

## When the original is read

The fine code's error has a known size, about 0.1% of an ordinary distance. The
original is read if 5.5 times that could pass the promised 1%, as for a
duplicate or a cosine near zero, or if over k/2 + 6 rows tie for the last place,
as in a burst of near-duplicates. Ordinary queries read 0.02 rows each. A query
into a burst reads the whole burst, up to 16,384 rows, until compaction gives the
burst cells of its own. Past that many, which of them come back is arbitrary.

## Wrong guesses and bugs

- **A ceiling on recall.** On the harder catalogue recall stopped at 0.993 with
  every cell probed. I blamed the signs and widened their bound with the share
  of cells probed: at 488 cells recall was 0.9906 before and after. The loss was
  in the fine codes, swapping tenth and eleventh. A search that probes very
  widely now settles close calls from the originals, and reaches 1.0000.
- **Errors are not Gaussian in three dimensions.** The test of scores found an
  inner product 1.02% out. Measuring errors against their claimed size showed
  1.8 times the claim at one dimension and a 5.7-sigma tail at three, presumably
  because so few values lie behind the 64 rotated ones. The claim is doubled
  below eight dimensions, and that measurement is now a test.
- **Scores of exactly zero** came back when a few rows were 1e11 times longer
  than the rest; the API's tests found it (9c70c14). That led to the larger bug
  with outliers in [routing-table.md](routing-table.md).
- **One SSE instruction.** The scan of 256 rows first took 573 ns in cache with
  AVX-512, no better than with AVX2. The generator loaded float parameters with
  `MOVSS` after wide registers were in use. Broadcasting them from memory
  brought it to 117 ns, and AVX2 to 200.

## Where the time goes

This section and the 2 standard errors above are as first built. [A leaner scan](leaner-scan.md) changed both.

At ten million rows the scan waits on memory: 38% of the profile, against about
10% if it ran at its speed in cache. So `Scan` only notes its cells, and `Finish`
orders them nearest first and prefetches along one list of blocks that runs
across cells and regions. Looking 6, 12, 24 or 48 blocks ahead made no difference
that this machine could show.

Tables are built for each cell, which is 9% of the profile. One set a region
would save part of that, but its error would follow the distance to the region's
middle, which is useless inside a tight burst. It was not built. Nor was pruning
cells by their radius: the tenth neighbour is as far from the query (27.7
squared) as rows are from their centres (26.9), and the 150th centre only 57
away, so the triangle inequality would never rule a cell out.

## As built at cluster version 38

[The design page](../../docs/design/index.md) has the outline. These are its details and special cases.

### Codes

Codes describe a row's residual, its rotated difference from the cell's centroid. [Query nodes](../../internal/index/rabitq/index.go) compute them: the object store holds only raw vectors.

| Step | Under 512 dimensions | From 512 dimensions | Kept in |
|---|---|---|---|
| [Scan](../../internal/index/rabitq/scan.go) every row of a probed cell | RaBitQ, one bit a dimension | One bit for each of half the dimensions | Memory |
| [Rerank](../../internal/index/rabitq/rerank.go) the rows that may beat the kth best | SQ8, one byte a dimension | [Extended RaBitQ](../../internal/index/rabitq/extended.go), three bits a dimension | Memory |
| [Refine](../../internal/index/rabitq/refine.go) to two bytes a dimension | Rarely, when a score needs it | A few more rows than are returned | Local disk |
| Read the raw vector | When it is asked for, or nothing else settles a score | The same | Local disk if there is [room](../../internal/role/query/sealed/vectorcache.go), or else the [object store](../../internal/storage/segment/fetch.go) |

A scan builds [one lookup table](../../internal/index/rabitq/short.go) for the query. Only a cell whose rows lie very close together needs its own.
A search that visits several nodes sends them a [guess](../../internal/index/recall/guess.go) at the distance of its last row, so that they rerank fewer. It asks again if the guess was too low.
A search of hundreds of cells whose last row and the next are a [close call](../../internal/cluster/reader/closecall.go) has those two scored again from disk, which costs less than winning that recall with more cells.
