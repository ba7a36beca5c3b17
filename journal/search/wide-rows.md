# Sizing regions by their real bytes

## The problem

The planner took a row's size to be four bytes for each dimension. A region could have 64,000 rows whatever their fields
weighed, so rows with 60 KB of text made regions of nearly 4 GB, which a compaction job holds in memory. The job's timeout, the
backpressure on a bulk load, the sharing of evicted rows among seal jobs, and placement all used the same count. Seals and merges
of deltas already counted real bytes.

We found this by reading. The benchmark's and the fault suite's rows have a few small fields, and the tests of large fields had too few rows to fill a region.
A new [test](../../test/model/wide_rows_test.go) loads 600 rows of 60 KB with small seals, under which a region should have 8 MiB. Before
the change it made a base file of 36 MB; now none is over 12 MiB.

## What changed

- A row [uses up](../../internal/role/indexer/regions.go) one of a region's 64,000 places, or more if it is wider than 200 MiB / 64,000. Splitting and dissolving
  go by that weight, so regions of ordinary rows are drawn exactly as before. A single limit on rows, worked out from the mean width, would be
  wrong for a collection in which only some neighbourhoods are wide.
- A split moves whole cells, and 256 rows of a megabyte would overfill a region by themselves. Cells are therefore drawn smaller until none has more than a quarter of a region's bytes.
- A view counts the bytes that deltas have added to each region. A region is due for compaction by those too, since a hundred wide rows can
  outweigh a base of 64,000 narrow ones. Timeouts, backpressure and placement use the same count.

## Keeping views' differences small

My first version put each region's added bytes in every [difference](../cluster/view-differences.md). In `BenchmarkRecord` that doubled a step, from 14,554 to
30,005 bytes, and failed the test of how much a follower reads. Now rows that are within an eighth of the base file's mean width are counted
at that width, which the reader can work out, and only the others are spelled out. With one section in a hundred a hundred times wider than usual,
the step is 14,994 bytes. The count can thus be an eighth off, which no decision is sensitive to.

I did not run a collection of wide rows at the full region size of 200 MiB.
