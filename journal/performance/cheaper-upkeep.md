# Cheaper checkpoints, loads and retry IDs

This follows [cheaper writes](cheaper-writes.md).

## The problem

A query with its writes cost 1,100 to 1,400 µs at 10M rows and the full rate, against 730 at 1.5M rows. We looked for costs that grow faster than the write rate.
To get a high one from a few cores, the benchmark was built with 48 rows inserted and 48 deleted for each query. The machine was so busy that only shares and alternated runs mean anything.

| µs for each inserted row, at 9c5d3a5d with 4M × 128 | | |
|---|--:|---|
| Stream nodes | 84 | Half of it is for each round: at four times the rate it was 40 |
| Query nodes: applying deltas; repacking | 11.6; 2.6 | A third of applying was system calls |
| Query nodes: loading, catching up and closing a compacted region | 7.6; 4.0; 2.9 | |
| Query nodes: looking up unsealed keys in advance | 4.6 | 16 at four times the rate |
| Index nodes: checkpoints; compaction; seals | 9.8; 11.6; 5.3 | |
| Gateways: tagging | 8.5 | |

We had expected copies of rows to lead. Keys did: hashing, decoding and looking them up. Three costs grow faster than the rate.

- **Unsealed keys were looked up in advance** whenever 65,536 deletes were waiting, which at the full rate is always. Steady churn [no longer counts](../../internal/cluster/serving/prefetch.go) as a bulk delete.
- **A compaction's output caught up** by looking up every key of the later deltas in the whole node's index. Both the outputs and the keys grow with the rate.
- **A compaction replays** every changed key since its region's checkpoint. That is only cheaper now. It is bounded, since beyond some size the rows are borrowed from an owner.

## Each change by itself

Each row adds one change to the row above. All are three runs on one core each.

| `BenchmarkCheckpoint`, in turn | A job at 300M rows, s | Replaying a region, ms |
|---|---|---|
| Before | 8.1, 7.1, 3.8 | 909, 490, 558 |
| Integer keys are hashed without a call into the runtime | 6.1, 5.4, 3.8 | 424, 435, 463 |
| A flat table of changes behind a filter, and one run gathered at a time | 5.1, 2.6, 4.7 | 656, 426, 547 |
| A varint is decoded from one load | 4.4, 2.5, 4.0 | 529, 293, 366 |

The third round shows no gain for the job, so the noise is as large as the effect. Our first flat table had no filter before it, and gained almost nothing: nineteen lookups in twenty miss, and the filter fits a cache where the table does not.

| `BenchmarkChurn`, ms | Loading, catching up and closing a region | Applying a delta |
|---|---|---|
| Before | 213, 217, 250 | 36, 38, 48 |
| Keys are added and removed a table at a time, and killed rows are prefetched | 158, 191, 192 | 37, 40, 40 |
| An output filters the changes by its own keys, and a bitmap is copied once | 113, 116, 125 | 37, 37, 42 |
| Freed pages of codes stay resident for 5 s, up to 64 MB | 104, 108, 111 | 36, 37, 39 |

Applying a delta did not get cheaper. Two thirds of it is the misses of the key index, whose tables are up to 85% full. Robin Hood ordering would shorten those, for under 1% of a core.
Starting from images, in `BenchmarkStart` with 3M rows, went from 1.83, 1.97 and 2.21 s to 1.52, 1.63 and 1.77 with all of these.

A region's small appends are now sent to the disk together, and its image is written in pieces of 64 KiB. Those requests had taken 1.4 of the 11.6 µs above. That change was not timed by itself.

| `BenchmarkRoundsWithRetryIDs`, side by side | A round of 110 writes, µs | The slowest in 200, ms |
|---|---|---|
| Retry IDs in a map | 293, 362, 348 | 7.4, 8.3, 8.2 |
| In tables that are prefetched | 276, 300, 242 | 7.0, 7.1, 6.3 |

We had hoped to end the stall in which a replica forgets a second's IDs. Most of it remains, probably because the list of 330,000 is still scanned and moved.

## At 10M rows, and three settings

2a562393 took turns with itself less the changes above, on a machine of its own without AVX-512, with 26 cores for `tidewater up`. Each run began from one copy of 10M × 128 in four shards,
and was offered 15,000 queries a second for 30 s, with deletes equal to inserts. About 1.2 rows were rewritten for each inserted. The windows were too short to be steady, and recall was not measured.

| | Answered | µs a query | Gateways | Query nodes | Stream nodes | Index nodes | Strong median; p99, ms | Memory, bytes a row |
|---|---|---|---|---|---|---|---|---|
| Before | 12,107, 12,704, 10,763 | 1,464, 1,402, 1,500 | 561, 545, 578 | 666, 619, 656 | 158, 157, 177 | 71, 73, 78 | 81, 108, 161; refused | 972, 951, 934 |
| After | 14,998, 14,564, 14,992 | 1,277, 1,462, 1,302 | 464, 549, 461 | 595, 698, 622 | 141, 137, 148 | 71, 72, 65 | 24, 42, 19; 71, refused, 52 | 893, 914, 876 |
| With pauses of 20 and 8 ms between rounds | 14,987, 14,662, 13,164 | 1,348, 1,348, 1,523 | 498, 521, 589 | 667, 636, 711 | 106, 110, 130 | 71, 73, 84 | 33, 55, 101; 135, refused twice | 884, 899, 929 |
| With seals at normal priority | 14,985, 14,596, 13,532 | 1,271, 1,316, 1,530 | 449, 504, 580 | 590, 605, 714 | 159, 134, 153 | 66, 65, 75 | 17, 52, 91; 107, refused twice | 893, 920, 915 |
| With more room for garbage on stream, index and query nodes | 15,013, 14,901, 15,012 | 1,302, 1,265, 1,249 | 470, 482, 476 | 611, 573, 557 | 155, 142, 144 | 60, 61, 64 | 19, 32, 41; 53, 186, 161 | 971, 969, 1,000 |

**The first two rows prove no gain.** The host withheld 310 to 450 s of processor time in each run of the first, and on average 45 to 200 s in the others. The gateways, which were hardly changed, moved as much as anything did.

- **Fewer rounds** take about a fifth off the stream nodes, which is 2% of the whole, and a strong query waits about 9 ms longer. The pauses are unchanged.
- **Seals at normal priority** showed nothing. The backlog stayed small either way.
- **More room for garbage** (192 MB, and 512 on index nodes) took a tenth off the index nodes, for a tenth more memory. We did not adopt it.

Stream and index nodes are a sixth of the cost, so cheaper writes cannot by themselves close the gap to 25,000 queries a second.

## Not built

- **Reusing the buffers of files.** A store may keep the buffer that it is given, and index nodes offer theirs to readers.
- **Direct writes to a folder store.** Query nodes read each file back within seconds, which the page cache serves.
- **A cheaper checksum than MD5** for uploads. It was 14% of an index node's time on S3, and by arithmetic 0.4 cores at the full rate, or 2 at 768 dimensions. A store that ignores the newer checksums would then check nothing.
- **Encoding a compacted region once** for both its owners. Encoding was a sixth of replacing a region, and the codes would have to be sent instead.
