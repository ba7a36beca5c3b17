# Building an import's regions directly

## The problem

Through the log, a row is sent to a gateway, synced on three replicas, sealed, routed, loaded twice, and then compacted and loaded again several times as the regions split.
At the best rate measured, 4 billion rows of 768 dimensions would take 13 hours. Below, two million rows cost about 93 µs each that way, of which 70% was in index and query nodes.

[The design](../../docs/design/bulk-import.md) says what was built. Only that design was built and measured. The others here were rejected by argument.

## Choices

**Where rows go.** The plan was to shuffle rows by a coarse centroid, and then draw each region's cells. A row near a border would then often not be in its nearest cell,
which routing relies on. Compaction mends that by evicting rows, and that would have needed a second shuffle. So all cells are drawn first, from a quarter of the rows,
and each row is routed once against the whole table. We expected 64 sampled rows a cell to cost some probes, and saw no such cost. No other share was tried.

**Takedowns during the job.** A closed collection could have replayed them before opening, as a restore does, but that code has had many bugs. Instead the regions get a
base in the past and the planner keeps the deltas. Reads are refused so that a takedown by filter cannot be acknowledged after matching nothing.

**Repeated keys.** Two rows with one key may land in different regions, so keys are shuffled by hash first. Each bucket writes the positions that it keeps.
Writing those that it drops would usually be less, but has no bound if one key fills the input.

**Reading Parquet once.** The scan stores checked chunks, which costs one more write of every row. Reading the input again in each stage would have let it change in between,
and would have tied a task's memory to the size of a row group.

**A new coordinator starts again.** Nothing of an attempt is recorded, so garbage collection needs no new rule. The price is all the work so far, which matters once a job takes hours.

**Old views.** Any old view used to be readable, since the mirrors have the rest. That is not so for imported rows, and gateways now refuse such views.

## Measurements

Two million synthetic rows of 128 dimensions, in 2,000 clusters of rank 24 with noise, in 20 Parquet files. One meta node, one gateway, three stream, two query and two index nodes
shared four cores of a busy machine, with every folder in memory. Processor time is that of all nodes and the command, until `pending_index_rows` was 0.
Recall is at 10, for 300 queries against brute force, with the defaults and a young calibration. The runs alternated.

| Path | Processor time, s | Until settled, s | Recall | Cells probed |
|---|---|---|---|---|
| Through the log | 191, 179, 186 | 50, 48, 50 | 0.989, 0.989, 0.992 | 104, 88, 91 |
| Bulk import | 58, 58, 54 | 19, 19, 17 | 0.989, 0.989, 0.991 | 100, 84, 95 |

**The aim was a fifth of the log's processor time, and it was missed: this takes 0.29 to 0.33.** In the first pair:

| Path | Index | Query | Stream | Gateway | Command | Meta |
|---|---|---|---|---|---|---|
| Through the log | 80.2 | 52.4 | 26.5 | 18.2 | 10.9 | 2.4 |
| Bulk import | 43.2 | 10.6 | 2.2 | 1.0 | 0 | 0.6 |

With each index node held to one core, in one run each:

| Index nodes | Scan | Dedupe | Sample | Train | Route | Build | All stages, s | Whole job, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 8.5 | 2.4 | 3.3 | 5.6 | 18.2 | 4.2 | 42.3 | 48.1 |
| 2 | 4.5 | 1.2 | 1.9 | 2.5 | 8.2 | 2.5 | 20.9 | 26.5 |
| 4 | 2.8 | 0.7 | 0.9 | 1.3 | 4.9 | 1.3 | 11.9 | 17.5 |

The other 5.6 s are the closing of the collection, the query nodes' loading, and the view that retires the empty one.

### A second look

Two later pairs, on other data of that shape, took 68 s against 232 on three cores, and 52 against 240 on four. That is 0.29 and 0.22, so **the aim is still missed**.
Between them, routing began to prefetch its next row, and batches were sized once. One pair showed no gain from those: the index nodes took 43.2 s with and without. The difference is the machine's noise.

In a profile of an index node, routing took 28%, reading Parquet 12%, training 7% and removing duplicates 6%. Copying and zeroing memory took 21%, spread over every stage.
With `GOGC=300` a job took 43 s, where the next took 50 without it. We did not adopt that, since it multiplies an index node's peak memory.

## What is left

- Finding each row's nearest cell is the largest cost: 38% of a profile of the later stages. Routing a cell's rows together, as eviction does, should be cheaper.
  The sample stage reads every chunk whole to use a quarter of it.
- A restore still goes through the log. It filters rows by deletes and holds in the command's process, from a place that the index nodes may not reach.
- The shuffle needs a second level for billions of rows, and a job should survive its coordinator.
- Nothing was measured on S3, with wide rows, or beside searches, and memory was not measured.
