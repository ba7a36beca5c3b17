# Cheaper writes

## The problem

A query's writes were estimated to cost 3.4 times their limit. We profiled 91741766 under `tidewater up`, with 1.5M × 128 in four shards, deletes equal to inserts,
logs on a virtual disk and the store in memory. Other work on the machine moved one build's cost by up to 30%, so builds took turns, and each change is judged by its own functions in a profile that includes the kernel.

| µs a query at 1,350 queries/s on three cores, in turn | All | Gateways | Query nodes | Stream nodes | Index nodes |
|---|--:|--:|--:|--:|--:|
| 91741766 | 1,772 | 555 | 481 | 557 | 138 |
| ef1d3e8 | 1,729 | 578 | 431 | 583 | 97 |
| 624ed7e | 1,558 | 496 | 355 | 585 | 86 |
| 91741766 again | 1,919 | 598 | 520 | 618 | 139 |

We had expected the copies of a row to be the log's main cost. They are not: even at 768 dimensions, copying and zeroing took 45 µs of the stream nodes' 1,186.
Most of the cost is for each round, whatever it carries. The three nodes used 0.75 cores at 1,350 queries a second, and 1.25 at 4,000.

## Each change by itself

These are µs a query, at 1,350 queries/s for 128 dimensions and 750 for 768. Each pair of figures is from one pair of runs.

| Change | Measured in | 128 | 128, as pymilvus | 768 |
|---|---|--:|--:|--:|
| A table of its own for recent writes, indexed in batches | `recordIn` | 23.5 to 7.5 | 22.2 to 7.4 | 34.1 to 12.4 |
| Direct writes of the log | `writeLog` | 151 to 148 | 154 to 130 | 401 to 343 |
| A Bloom filter for each run of last writes | `LookUp` | | 74 to 19 | |
| Splitting a write without growing slices | `split` | | 4.0 to 1.4 | 6.9 to 4.9 |
| Reusing the buffers of Raft's messages | `send` | | 3.3 to 3.4 | 10.5 to 10.4 |

The last gained nothing that we could measure in time. It removes a sixth of the bytes that a stream node allocates at 768 dimensions, so it stayed.

We looked again at 300M rows and the full rates. Copying took 5% of a stream node, and the stream nodes 6% of the cluster, so encoding a row only once there would save at most 0.3%. It was not built.
One copy is plainly needless: the leader clones each entry, and the Raft library clones it again. That is 6% of the bytes that the node allocates. We kept ours, since the library's source says that its own may go.

### Compacting later

Compaction and the loading of its outputs took about 165 µs of 1,050 at 4,500 queries/s. We ran pairs of builds side by side, with 250,000 rows in 32 regions at 1,000 queries/s, for 170 s after 110 s of ageing. Each is one run.

| | Rows rewritten for each inserted | Index nodes, µs | Query nodes | Gateways | Probes | Recall | Disk, bytes a row |
|---|--:|--:|--:|--:|--:|--:|--:|
| Due at 0.35 dead rows for each live one | 2.64 | 141 | 273 | 411 | 66 | 0.960 | 3,015 |
| At 0.65 | 1.92 | 113 | 268 | 417 | 61 | 0.951 | 3,076 |
| At 0.35, in a later build and with another seed | 2.62 | 117 | 299 | 381 | 64 | 0.963 | 3,354 |
| **Replaced rows count half, and codes are repacked at one dead in 12, not 25** | 2.02 | 103 | 292 | 384 | 68 | 0.962 | 3,438 |

We chose the last, since a bulk delete then frees its space as soon as it did. The gain is 2% of all processor time, where we had hoped for 6%, and older cells need a few more probes. Its two parts were not timed apart.

### Fewer rounds

Pauses of 20 ms between commits and 8 between requests, in place of 10 and 5, took the stream nodes from 445 and 431 µs to 370 and 364, at 1,800 queries/s on three cores.
The other roles were slower in those runs, and the machine was too noisy to show the cost in p99, so the pauses are unchanged. It is worth a trial on a quiet machine.

### Growing rows

Searching them took 55 µs a query at 4,500 queries/s. We tried prefetching and ranking a whole extent at a time, in place of a row. In three alternated runs of `BenchmarkNearest`, with
a case shaped like that load, a shard took 19, 33 and 29 µs before, and 37, 19 and 19 after. The best runs were equal, so it was dropped.

### Stock pymilvus

The benchmark had marked each write as a first attempt. With `--as-pymilvus`, every write is looked up in the record of last writes, and the stream nodes took 731 µs a query in place of 559.
With the changes above they take 592 in place of 550. A write that spans shards still takes two rounds, since each shard is asked before any applies it.
Runs of over two million entries have no filter, because a week of them would not fit in memory.

### Writing the log

| One write with cold caches, in C on ext4 without a journal | 8 KB: CPU, µs | Time | 128 KB: CPU | Time |
|---|--:|--:|--:|--:|
| Append and `fsync`, as before | 256 | 851 | 328 | 1,230 |
| Append and `fdatasync` | 242 | 842 | 313 | 1,126 |
| Direct, synchronous append | 225 | 734 | 277 | 979 |
| **The same after `fallocate`** | 179 | 581 | 208 | 876 |
| The same over written zeros, with their cost | 161 | 531 | 223 | 845 |

Writing zeros first doubles the bytes, and reusing old files would keep deleted rows in them. In a cluster the gain was only 2 to 15%, where this table promised 30%. We did not find out why.

A partly filled block is written again with the next frame, as the page cache did. So frames are unchanged, but a file may end in zeros.
`TestDirectWritesSurvivePowerCutsAndErrors` tears writes by the sector. We also killed a writer on a loop device and opened a copy of the device, which lacks whatever was only in the file system's cache.
All acknowledged entries were there in 16 trials of 16, on ext4 with and without a journal.

## Against the release

679329c7 has these changes, and others' work on the search and the request path. It took turns with ef1d3e8 on a machine of its own, with 26 cores for `tidewater up` and six for the load.
Each run loaded 10M × 128 into four shards with a fresh seed, kept the store in memory, and deleted as much as it inserted. Windows were 30 s, and then 25 s at the higher rate. Each cell gives three runs.

| Offered | Build | Answered | Median, ms | Strong p99 | Recall | CPU a query, µs | Of that, stream nodes | Regions | Memory, bytes a row | Nodes' disks |
|---|---|---|---|---|---|---|---|---|---|---|
| 9,000 | ef1d3e8 | 8,252, 8,998, 8,976 | 54, 18, 20 | refused, 164, 169 | 0.969, 0.969, 0.975 | 2,416, 2,419, 2,471 | 237, 204, 209 | 66, 88, 157 | 861, 793, 872 | 1,173, 1,195, 1,257 |
| 9,000 | 679329c7 | all | 2.7, 3.2, 1.8 | 18, 18, 18 | 0.965, 0.967, 0.964 | 1,718, 1,730, 1,662 | 446, 418, 459 | 229, 234, 237 | 774, 782, 753 | 1,475, 1,483, 1,481 |
| 25,000 | 679329c7 | 17,076, 18,469, 21,968 | 78, 50, 37 | refused | 0.951, 0.967, 0.960 | 1,367, 1,297, 1,084 | 134, 116, 100 | 234, 234, 238 | 1,191, 1,126, 1,073 | 1,753, 1,742, 1,745 |

**25,000 was missed, and 2.5 times the release's rate was not shown.** The comparison flatters the new build: the windows began within a minute of the load, and ef1d3e8 had not finished splitting its regions.
We had chosen 9,000 as a rate that both would hold. The host took processor time from both builds' first runs.

At 9,000 the new build has cores to spare, and spends them on more commits, which is why its stream nodes cost twice as much. Its disks hold about a quarter more. We did not trace that.
