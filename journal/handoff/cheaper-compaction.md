# Cheaper compaction

Compaction at its long-run rate had been estimated at 0.45 ms of CPU for each query, and we set out to halve it. The estimate was too high for
the sizes that we could measure, and the cost was **not halved**. Index nodes now take a fifth less in a bulk load, and 14 to 29% less in a steady state.

## Where the time went

We profiled 407823f under `tidewater up` on eight cores, with 3M rows and 4,000 queries a second. It rewrote 1.4 rows for each one inserted.
Of a query's 1.18 ms, the index nodes took 0.059, with their seals and merges. Query nodes took 0.013 to load the outputs. With S3, or with more rows rewritten, it is more.

| Part of an index node's time | Share |
|---|---|
| Copying vectors, mostly into pages that the kernel must first supply | 16% |
| Decoding other regions' changed keys, and looking them up | 13% |
| k-means | 12% |
| Eviction | 10% |
| System calls | 9% |
| Garbage collection | 7% |

We had guessed that k-means was most of it. No test had shown otherwise, because `BenchmarkChurn` reports one figure for all the jobs.

## What changed

- **Replay and split (373d20b).** A base file is streamed into one block that has room for the added rows, and dead rows are overwritten in place. A split swaps rows within that block.
  That removed two of the copies into new memory. Changed keys are decoded one at a time and tested against a Bloom filter, so the hash table behind it is a quarter of the size.
  A counting sort replaced the comparison sort by cell, and a merge no longer builds a Go map. The jobs stopped using `Base.Blocks`.
- **Eviction (f3ea939).** A SIMD kernel decodes the neighbouring centroids, and rows are prefetched.
- **k-means (63b4aeb).** After the first round, a row is compared only with the 48 centroids nearest to its cluster's. The means are summed from the byte codes, so
  the rounds no longer read float32 rows, and the separate pass that formed the means is gone. Our first version moved each centroid by the float32 rows that changed clusters.
  It was more intricate, and took twice as long because of cache misses.

`BenchmarkPartitionAGrownRegion` clusters a region that has grown by 80%. These runs shared a machine with others, and differ from the final code only in stopping the splits a round later or earlier.

| k-means | ns a row | Mean squared distance to the centroid |
|---|---|---|
| Three rounds against every centroid, as before | 1,660 to 2,170 | 45.91 |
| Three rounds against the nearest 48 | 930 | 46.27 |
| **Six rounds against the nearest 48** | 950 and 1,090 | 45.68 and 45.69 |
| Six rounds against the nearest 32 | 910 | 45.81 |

We spent part of the saving on more rounds, because under drift they made searches [2 to 8% cheaper](../search/cell-quality.md#under-drift), in one run.

## What it gained

These compare 407823f with the same commit plus only the three changes, alternately on one machine. We did not time the first two changes apart.

| Loading and compacting 3M rows, three runs | Before | After |
|---|---|---|
| Index nodes' CPU, s | 159, 167, 160 | 123, 128, 137 |
| Until ready, s | 63, 63, 61 | 53, 54, 58 |

In one steady run of each, the index nodes took 0.059 and 0.042 ms a query. But the gateways, whose code was the same, took 17% less in the second run too, so the machine was
probably quieter, and the true gain may be as small as 14%.

## Rows rewritten for each row inserted

These are from `tidewater bench` on 314fbab, with both clusters on one machine.

| Run | Whole window | By thirds |
|---|---|---|
| Growing from 2M rows to about 4M, 3,500 queries/s for 330 s | 2.15 | 1.38, 2.53, 2.54 |
| `--soak` at 600,000 rows, 2,000 queries/s for 375 s, which replaced them three times | 2.85 | 2.29, 3.02, 3.25 |

So the long-run rate is about 2.5 for the standard workload and about 3 for a soak. The first third of a run that follows a full compaction is well below either.
The two clusters and their load generators overloaded the eight cores, so the first run missed its searches' p99 (106 to 114 ms). The soak missed its own condition of flatness:
its p99 went from 36 to 62 ms, and its CPU a query, memory and disk rose by about a tenth. We did not find out how much of that the sharing caused. Neither run had a failed call or a wrong answer,
and their recall was 0.955 and 0.959.

Growth alone should cost 1/ln 1.9, or about 1.6. Deletes, drift and evicted rows add to that.

## A test that had passed by luck

The new k-means drew slightly different cells, and `TestACutOfTenSecondsMovesNoRegion` failed. A region was being rewritten early while one of its owners was cut off, and a
compaction's outputs go only to healthy nodes, so the region moved. No region of that node had happened to be chosen in those seconds before. The planner now rewrites no region early while
an owner is in doubt (820755e), and the test is unchanged. A region that is due is still rewritten, and may move.

## What is left

- In a bulk load, routing evicted and untagged rows through the table is 27% of the index nodes' time. Eviction has already found each evicted row's cell, but a remnant cannot record it.
- Each file is still built in new memory, which is an eighth of the time. A store may keep the buffer that it is given, so it cannot simply be reused.
- Merging deltas is a seventh.
- `BenchmarkInput` took about 23 ns for each changed key in a replay, and 0.6 µs a row to borrow, not counting the owners' work. We left the threshold between them where it was.
