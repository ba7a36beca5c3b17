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

## As built at cluster version 38

[The design page](../../docs/design/bulk-import.md) has the outline. These are its details and special cases.

### A job

The [catalog](../../internal/storage/catalog/imports.go) holds the job, and the [coordinator](../../internal/role/coordinator/import.go) runs it.

1. **Pending.** The coordinator commits a new epoch in every log, so that every gateway closes the collection, and seals up to there. The view must have no region.
   Its frontier is the base, and the ledger now has every earlier ban.
2. **Importing.** The index nodes build the regions. The [planner](../../internal/role/coordinator/planner/imports.go) keeps every delta, and compacts nothing.
3. One view adds all the regions. It may do so only if no region ID has been given out since step 1, so no two coordinators can both add them.
4. **Completed.** Once that view cannot be undone, the catalog records its number. No mirror has the rows, so a gateway [reads no earlier view](../../internal/cluster/serving/imports.go).

Every file is named as a compaction's is. Garbage collection therefore deletes the temporary ones, and those of failed or abandoned attempts.

### The stages

Each [stage](../../internal/role/coordinator/import_stages.go) waits for the one before. An index node runs a task for each core, up to eight.

| Stage | A task for each | What it does |
|---|---|---|
| Inspect | File | Checks the columns, and divides the row groups into splits |
| Scan | Split | Checks the rows, and stores them in chunks of up to 67 MiB, with their keys by bucket and a small sample |
| Dedupe | Bucket of up to a million keys | Chooses the last row of each key that is not banned, and is not [down](bulk-import-and-takedowns.md#earlier-takedowns). Lists the others |
| Group | Job | Divides vector space into groups of about four regions |
| Sample | Chunk | Sorts a quarter of the chosen rows by group |
| Train | Group | Draws cells and regions from its sample, with compaction's code |
| Route | Chunk | Sorts the chosen rows by their nearest cell of all, with a seal's code |
| Build | Region | Writes the base file |

### Limits

- A task holds a few copies of one chunk, bucket, sample or region. Routing also holds every centroid, as a seal does. Query nodes need room for the whole collection.
- The shuffle has one level. Each region reads the directory of every routed chunk, and each routing task is sent the list of regions. That cost grows with the square
  of the size: [scaled from small counts](../performance/plan-for-the-full-load.md#loading), 340,000 requests for 20M rows of 128 dimensions, 8 million for 100M and 76 million for 300M. Larger collections need a second level.
- Every dedupe task reads all the takedowns since the data was read. Give `as_of` if a large import follows a holder that had many.
- Imported keys are not in the [record of last writes](../../docs/design/retries.md). Every key therefore counts as written at the base, and a late retry of a write from before the job is stopped even if the files lack its keys.

## Rare cases

These details were moved here from [the guide](../../docs/guide/bulk-import.md), where they buried its recipe. They describe cluster version 38.

### Calls

| Task | REST route under `jobs/import/` | gRPC, and pymilvus's `utility` |
|---|---|---|
| Start | `create`: `collectionName`, `files`, `partitionName`, `options` | `Import`, `do_bulk_insert` |
| Watch | `describe` or `get_progress`: `jobId` | `GetImportState`, `get_bulk_insert_state` |
| List | `list`: `collectionName` | `ListImportTasks`, `list_bulk_insert_tasks` |

A job is `Pending`, `Importing`, `Completed` or `Failed`. Its `progress` counts finished tasks up to 85, and stays there while the query nodes load the regions.
`reason` says why it failed, or what is holding it up. `totalRows` counts the files' rows. On completion `importedRows`, `bannedRows` and `takenDownRows` are set, and the rest had repeated keys.

Repeating the start of a running job returns its ID. To cancel a job, drop its collection. A collection remembers its last eight jobs.

### Files

A path names a `.parquet` file, or a folder if it ends in a slash. Any path outside `imports/` is refused, as are URLs and any option but `as_of`. A job's paths may have 64 KiB in all.
[Columns, values and damage](../../docs/guide/import.md#columns-and-values) are treated as by `tidewater import`, with no `--time-unit`. So are folders, except that one named `category=shoes` is refused.

- The last row with a key wins, in the order of the files and their rows.
- A collection with auto IDs takes only files without the key's column.
- A row's time to live counts from the start of the job.
- One bad row or file fails the job, and `reason` names it. The collection is then empty and open, and you can start another job.
- A row group is read by one core, so write at least as many as the index nodes have cores.

### Takedowns

A job leaves out each row whose key is banned, or has been taken down since the data was read and not listed again. It follows [the rules of `tidewater import`](../../docs/guide/import.md#takedowns), with the option `as_of` for `--as-of`.
So takedowns count in the collections that have had this one's name, an export supplies its own time, and with no time every takedown within the horizon counts. pymilvus's `do_bulk_insert` cannot pass the option.

The job still completes. `leftOutKeys` (`left_out_keys` in gRPC) then names a folder of the store, `imports/_left-out/JOB/`, with lines such as `{"key":7,"cause":"deleted"}` or `"banned"`. A key may be there twice if the coordinator failed.

- A key that was taken down in one earlier holder of the name, and listed again only in another, is left out too.
- The job fails if the store has lost a record of takedowns that it needs, and waits if the store has lost bans.
- A [name that later passes](../../docs/guide/aliases.md) to the collection is checked for all its takedowns.

### While it runs

The collection takes **deletes and bans by key**. Once the starting call has returned, each of those applies to the imported rows.
Inserts, reads, backups, takedowns by filter, renames and new aliases are refused. So is a `bans sync` that has string keys for the collection: repeat it afterwards.
A collection that is another's [successor](../../docs/guide/aliases.md) cannot be imported into.

The tasks of an index node that fails are run again elsewhere. If the coordinator fails, the next one starts the work again, and `progress` returns to 0.
The store needs room for about 3.3 times the rows' size, beside the files. All but the regions is deleted soon after the job ends.
Tasks run below the priority of searches, but are not held to [compaction's budget](../../docs/operate/compaction.md).
