# Memory a live row

The target is 220 bytes for each live row and copy at 128 dimensions, under churn. A stored row took 186, but a query node's resident size at 2M rows
was 320 to 330 a live row, and other roles kept gigabytes after a bulk load.

The figures are from single runs of `tidewater bench --soak --rate 3000` (7,200 rows in and out each second) on a shared machine whose load average was 30 to 220.
That spoils latencies, but hardly memory. The large runs had 6.7M rows on one query node, which is what each of three holds at 10M rows and two copies.

| Resident bytes a live row, 6.7M rows on the node | Just loaded | Under churn, 22% dead |
|---|---|---|
| Dead rows' codes freed, heap given back | 227 | 215 to 223 |
| Gaps in the pool closed, less garbage, fuller key index | 201 to 204 | 209 to 212 |

Of the 210, about 190 are rows, living and dead, and the rest is some 65 MB of Go heap and runtime, 27 MB of program and 30 MB of free pages. So by arithmetic the target holds down to about 4M rows a node.
**It is missed below that.** At 0.67M a node (1M in all) it is 295 to 335, and another machine measured 400 at a higher rate: the fixed costs weigh ten times as much, and so do the regions that are
held twice, for about six seconds, around a compaction.

## Dead rows: the store need not be involved

Memory wanted dead rows under 10%, and the limit of ten bytes written for each one inserted wanted them well above. With a ceiling of 12% the soak wrote 7.9.

| Option | Verdict |
|---|---|
| Compact sooner | Breaks the limit on writes. |
| A fine code of seven bits | Saves 16 bytes, but doubles the error, so more originals must be read. Not built. |
| Put new rows in dead rows' places | Needs a map from row to place, and under drift new rows go to other cells. Not built. |
| The node copies a region's live codes by itself | Kept. |

Codes are 166 of the 186 bytes, and copying them takes 65 ns a row, against about 2,000 to load a region. A node does it once 4% of a region's codes are of no use. Row numbers stay as they are, so
the bitmaps, keys and originals are untouched, and a dead row costs 20 bytes. It drops only rows that are dead in *every* view that can still be read, so one new index serves them all,
and the old one goes as soon as the searches in it end. Keeping it for the old views instead would have held regions twice for seconds, and cost about as much as it saved.

With that, compaction waits for 15 to 55% dead, and the soak writes 6.5 bytes for each one inserted (7.5 on another machine, at a higher rate).

## Gaps in huge pages

Codes live in pages of 256 KB, eight to a huge page, and only whole huge pages are given back. Regions that load together share them, so after a bulk load's compactions about 150 MB lay
in gaps. Giving back single pages would break up the huge ones, which the rerank needs. The clue was that the gaps vanished, from 228 bytes a row to 206, the first time that dead rows were shed:
copies go to the lowest free pages. So a region is now also copied when it has pages above the height that the pool needs, and would fit below.

## The Go heap

Go collects when the heap has doubled, or after two minutes. A node that has finished a burst allocates too little to get there: stream nodes kept 1 GB for up to 70 s after a load.
Now every node collects and returns its heap when it has gone three seconds without a collection, backing off while that frees little. A few seconds after the last seal, stream nodes and gateways are at 50 to 170 MB, and index
nodes follow when their compactions end.

A large heap may also grow by only a third between collections, since it is mostly vectors, which cost nothing to mark. Peaks during a load were then 0.8 GB on a gateway, 1.1 on a stream node and
1.0 on an index node, with one shard. With eight shards they were 2.2, 3.8 (eight replicas a node) and 1.3, against 2.5, 4.8 and 1.3 before. The first two follow from the backlog allowed, 256 MB a shard,
which a replica holds twice. Allow about 0.5 to 1 GB for each replica, and 0.3 GB a shard on each gateway. [Bulk load](../handoff/bulk-load.md) has since raised that limit, and has newer figures.

## The page cache is not needed

Ordinary searches read 0.06 originals each from the local disk. For 170 s the cache of those files was dropped every second, which left 9 MB of 4.2 GB in it. The node read 1.1 MB/s from the disk, and
a search took 364 µs over the first minute measured, against 357 before. The p99 of bounded queries was 14 to 31 ms, until other work took the machine. So the node leaves the cache to the kernel, which can
take it all back. This was on a virtual disk, whose host may have had the blocks in memory.

## The soak

**Neither complete run at 1M rows passed** on the busy machine; [later ones on quiet machines did](../performance/earlier-results.md#the-soak). Each pair is the first third and the last.

| | `b65f0de` | `5d95182` |
|---|---|---|
| Load average of the machine | 220 falling to 35 | 270 falling to 65 |
| p99, ms | 471, 22 | 118, 31 |
| CPU a query, ms | 1.13, 1.15 | 1.00, 1.15 |
| Memory of all roles, bytes a row | 1,731, 1,686 | 1,914, 1,841 |
| Disk, bytes a row | 2,763, 2,879 | 2,788, 2,843 |
| Recall of the lowest third | 0.955 | **0.9486** |
| Bytes written for each inserted | 6.5 | 6.2 |
| Latency limits missed | all five | strong, at 94.5 ms |

The p99 fell only because the machine grew quieter, so its trend shows nothing. The last thirds do show that a compaction every two seconds can leave p99 at 22 to 31 ms. A quiet machine at 4,500 queries
a second also failed, on one burst of refusals. Recall averaged 0.959 and 0.957, and a third's figure has a standard error of 0.004, so with so thin a margin a third will sometimes miss. Whether the later
compactions described above cost any recall was not measured. An earlier run, with the old ceiling, was stopped part way.

Memory at the start used to be whatever the load had left, which made that comparison a matter of luck. One thing is not quite flat: the regions went from 19 to 28, and from 24 to 26, because they
split at 64,000 rows and dissolve only under 8,000. It has not been run for long enough to see where that stops.
