# Capacity, from earlier builds

This was docs/capacity.md until 10 January 2027. Its plan rested on 7.7M wide rows of the easier synthetic kind, and assumed 800 cells a search.
It keeps the methods and the full tables for the record of last writes, bans, routing and planning, which [the present page](../../docs/capacity.md) only sums up.

What a cluster needs, and a plan for 4 billion rows of 768 dimensions on 600 machines. **The plan is
arithmetic**, from a run 500 times smaller, and it needs the [changes listed last](#what-would-break-first).

## Measured

All on small virtual machines with 4 GiB a core and a slow network, whose tunnels use those same cores. They are of earlier builds,
and later builds [need more processor time](cost-of-the-fixes-after-9c5d3a5.md). The plan below does not allow for that.

### 768 dimensions, with originals four times the memory

Up to 7.7M rows in two copies on three query nodes of **one core and 4.2 GB**, under the standard workload at 900 queries a second for nine minutes.
Compaction of everything was asked for in the fourth. [The summary](scaling/768-dimensions.txt) has every figure, and [the journal](../search/wide-vectors.md) the story.

| | Hardly compacting | Compacting |
|---|---|---|
| Originals on a query node's disk | 13 to 17 GB | 15 to 19 GB |
| Its resident memory, for each copy of a live row; add 44 B for today's codes | 375 B | 390 to 400 B |
| Strong p99, in most 20 s intervals | 18 to 32 ms | 35 to 126 ms; once 583 |
| Query machines busy, with their kernels and tunnels | 30 to 49% | 51 to 67% |
| A visit to a query node | 0.5 to 0.8 ms | 0.6 to 1.0 ms |
| Originals that it reads, and those not in the page cache | 19, and 9 | 19, and 10 |
| A query node's disk | 3,200 to 5,000 reads/s, 27 MB/s | 4,500 to 5,100 reads/s; 37 MB/s written |
| A query node's network, inward | 6 MB/s | 32 to 45 MB/s |
| Cores: gateway, stream nodes, index nodes | 0.42, 0.51, 0.06 | 0.38, 0.45, 0.46 |
| Object store, for 6.6 MB/s of inserts: written, read | 21, 29 MB/s | 78, 188 MB/s |
| Its requests, about 40 of them polling | 60 a second | 175 a second |

Over the whole window p99 was 65 ms at every level, recall 0.958, no call failed and no promise was broken. The store took 7.8 bytes for each one inserted, and ended with 1.6 times the
live rows' bytes. **The run was not a steady state**, since memory rose when compaction began. [A second](scaling/768-dimensions-falling-behind.txt), compacting throughout, **missed with a p99 of 122 ms**:
after five minutes a node fell behind with its loading. That run has not been repeated since the mend.

The load ran at 11,400 rows a second. With all three restarted at once, a query node reloaded 14 to 18 GB in 2 to 3½ minutes.

### 128 dimensions

The means of two [30-minute runs](full-load.md) at the full rates. Only the first column passed, but the second shows what compaction asks for.

| | 339M rows on 177 cores, compacting lightly | 411M on 185, compacting heavily |
|---|---|---|
| Query-node memory, for each copy of a row | 194 B, resident | 193 B |
| Process time a query, with its share of the writes | 1.75 ms: 0.95 on query nodes, and 0.67 on gateways | 2.3 ms: 1.1 and 1.0 |
| Query nodes visited, of 28 | 3.8 | 4.4 |
| Recall@10 with the defaults | 0.960 | 0.958 |
| Bytes written to the store for each inserted | 3.3 | 5.2 |
| Bulk load of the collection | 510,000 rows/s, with stream nodes of six cores | 337,000, with four |
| Every query node reloads | Not measured | 375M rows twice in 367 s, at 1.5 GB/s from the store |

### The record of last writes

[That record](../../docs/operations.md#the-record-of-last-writes) has 16 bytes for each entry. This table is arithmetic, for a horizon of seven days with 60,000 new keys and 15,000 deletes in every second of it,
in calls of ten rows. The ranges come from runs expiring whole. Each relisting adds 16 bytes for the week.

| | In the store | One of 16 shards | One of 12 stream nodes, with four replicas and two leaders |
|---|--:|--:|--:|
| Deletes and calls, on every replica | 218 to 272 GB | 17 GB | 68 GB |
| Written keys, on leaders | 86 to 108 GB | 6.8 GB | 14 GB |
| Their index in memory | | 93 MB | 0.3 GB |

Give such a node 100 GB of disk for it, and room for a lost node's replicas, since a full disk refuses inserts. A replica that is new or has restarted reads its copy from the store. It votes meanwhile, but if it leads, it treats the writes that need the record as conflicts.
These were measured on **a quarter of one such shard**, in three runs on four cores of a busy AMD EPYC machine, with the store in a folder and everything in the page cache.

    go test -v -run '^$' -bench AWeeksRecord -benchtime 3x ./internal/storage/lastwrite -shards 64

| | Measured | A whole shard, by arithmetic |
|---|--:|--:|
| Rebuild a replica's deletes and calls: 4.25 GB in 19 runs | 1.1, 1.2 and 5.2 s | 4 to 21 s, and at least 14 s at 10 Gbit/s |
| A new leader's written keys: 1.69 GB in 17 runs | 0.6, 0.8 and 2.0 s | 2 to 8 s, and at least 5 s at 10 Gbit/s |
| Look up a call of ten new keys, which a retry ID avoids | 0.38 to 0.44 ms | The same, or about 210 reads of 4 KB if nothing is cached |
| Thin 4.5 hours of written keys, on one core | 8.4 to 9.6 s | 38 s |

Once a name has been created again with another number of shards, **each** shard has all of the old deletes and calls until they expire.
While a replica inherits them, allow it free disk of six to nine times their size, which is arithmetic.

### Bans

[Bans](../../docs/guide/bans.md) are kept for ever, lifted ones too. These figures are for ten million in **one** shard, made in calls of ten keys, on four busy cores of an AMD EPYC with the store in memory.

    go test -run '^$' -bench TenMillion -benchtime 2s ./internal/storage/ban

| | |
|---|---|
| Memory in each of the shard's replicas | 450 MB, or 45 B a ban, and a third more between garbage collections |
| Object store, with both copies | 2.2 GB in 170 objects. Longer reasons and smaller calls take more |
| A replica that starts or is rebuilt | Reads 1.1 GB, and takes 6.5 to 7.5 s before it is ready |
| Checking a written row | 0.3 µs, on the leader alone |
| Looking up a key | 24 ms, and two small reads of each file |

By arithmetic, with 16 shards a replica has 28 MB and loads in half a second, and 60,000 rows a second take 2% of one core to check. `tidewater_stream_banned_keys` has each replica's count.
If all of 15,000 deletes a second were bans, each copy of the logs would gain 58 GB of memory a day, so ban only takedowns.

In [five alternated runs](../log/bans.md#measurements) of the standard workload, ten million bans added no processor time. Once a collection has any ban, an insert that spans shards takes about 6 ms longer.
A backup, a restore and `bans sync` each hold a name's whole set in memory. With ten million, a sync took 85 s to copy them all, and 22 s to copy none.

### Routing and planning at 4 billion × 768

Each part ran by itself on one core, with the production code and stand-in data. The journal has the method and the caveats, for [routing](../search/routing-levels.md) and for [planning](../cluster/planning-at-scale.md).

    go test -v -run '^$' -bench HugeTable -timeout 1h ./internal/index/ivf -regions 86000   # needs 20 GB
    go test -run '^$' -bench NextView -benchtime 100x ./internal/storage/cellmap
    go test -run '^$' -bench LargeCluster -benchtime 10x ./internal/role/coordinator/planner

| 16M cells in 86,000 regions | |
|---|---|
| Route a query to 800 cells | 1.7 ms |
| Tag a row | 130 µs |
| The table's memory | 14.4 GB |
| Build it from nothing, without reading the store | 62 s of CPU, of which 3 are on one core |
| Update it for a view | 27 ms |

| 86,000 regions and 100,000 deltas on 600 nodes, at 60,000 inserts a second | |
|---|---|
| Views, and deltas | 2.1 and 2.2 a second |
| The planner's goroutine | 62% busy. A step takes 10 ms, and the longest 232 |
| Check and encode a view | 152 ms, and 28 MB stored |
| A gateway, index node or meta node, for each view | Reads 187 KB, and applies it in 9 ms. A meta node takes 39 ms more to make the shares |
| A query node, for each view | Receives 133 KB and sends 19. It takes 6 ms to apply its share, and its first is 23 MB |
| A new coordinator, from reading a view to publishing one | 0.6 s of CPU, and 0.4 s waiting for stand-in nodes |

The number of deltas and the 800 cells are assumptions. Recall has not been measured at this size.

## Extrapolated: 4 billion × 768

Nothing below was measured at this size, apart from the costs of routing and planning above. It assumes two copies, 30 visits a query (we [measured](figures-up-to-f45bd0b0.md#more-machines) 12 on 517 nodes, with a tenth of the rows), data as hard as ours, and no help from the page cache.
The rates are 25,000 queries, 60,000 inserts (185 MB/s) and 15,000 deletes a second. They are peaks: held for a day, they would double the catalogue.

| Role | Machines | Each | What sizes it |
|---|---|---|---|
| Query | 540 | 4 cores, 16 GB, 10 Gbit/s, 200 GB of NVMe good for 100,000 reads/s | 14.8M rows, and 1,400 visits a second |
| Gateway | 24 | 32 cores, 64 GB, 10 Gbit/s | 14 GB for the centres of 16M cells |
| Stream | 12 | 8 cores, 32 GB, 25 Gbit/s | 16 shards, whose leaders send every write to six read replicas |
| Index | 21 | 16 cores, 64 GB, 10 Gbit/s | The same centres, 1 GB for each compaction, and 7.8 bytes written for each inserted |
| Meta | 3 | 16 cores, 32 GB | Views of 86,000 regions |

| Resource | Need | Headroom |
|---|---|---|
| Query memory | 14.8M × 400 B = 5.9 GB a node, 3.2 TB in all | 37% used. It reaches 70% at 7.5 billion rows |
| Query disk | 14.8M × 1,576 B = 23 GB a node, 27 with the dead | 14% used, or 27% with all the float32 vectors, which a node keeps if it has room. Keep half free, for compaction and a lost rack's share |
| Its reads | 1,400 × 19 = 27,000 a second, 180 MB/s | 27% used, and half on the most popular nodes |
| Query processors | 1,400 × 0.95 ms = 1.3 cores a node | 33% used, and 60% on the most popular |
| Query network | 5 MB/s of searches and 10 of compaction, a node | Sized for replacing nodes |
| Gateway processors | 25,000 × (0.45 ms + 30 × 60 µs) = 56 cores, and 25,000 × 1.7 ms + 60,000 × 130 µs = 51 for routing | 14% used |
| Starting a gateway or an index node | 49 GB of centroids from the store: 40 s at 10 Gbit/s | |
| Gateway network | 190 MB/s in and 110 out, each | 15% used |
| Gateway memory for gets by ID, if there are any | 11 bytes a row: about 2 GB on each | Allow 8, for uneven shares and a rebuild |
| Stream network | 185 MB/s × 27 = 5 GB/s, or 420 MB/s a node | 13% used; a node that leads two shards sends 620 |
| Object store | 12.3 TB live, 20 TB with dead rows and deltas | Allow 31, for a bulk load |
| Its traffic | 1.4 GB/s written, and up to 4.3 GB/s read | |
| Its requests | About 3,000 a second, at 0.7 for each MB read | Under the 5,500 that S3 allows one prefix |
| Replacing a query node | 46 GB: 7 to 9 minutes at a one-core node's pace | Its regions have one copy meanwhile |
| Restarting every query node with an empty disk | 25 TB: 40 minutes, if the store gives 10 GB/s | With their disks, each reads about 5 GB of its own images |

## What would break first

- **Checkpoints.** At the peak rate each of about 300 jobs, every seven minutes, would read all 30M keys that had changed since the last round.
- **The planner.** It keeps up, but its work for each view grows with the regions, and it would fall behind at about twice this size.
- **Disk reads.** The table assumes that each node visited scores its own best rows from disk, which is 570 reads to return ten. The other nodes now read only
  the rows that [beat the likeliest node's](../search/wide-searches.md), but that saving has not been measured on more than three nodes.
- **Packets.** With hundreds of query nodes each visit is a packet of its own, 31,000 a second at each of 24 gateways. Our virtual machines [gave out](six-hundred-machines.md) near 25,000.
- **Feeds.** Each of up to six [read replicas](../../docs/design/read-replicas.md) mirrors every new row. At this width that is the stream nodes' main work.
- **Bulk load.** At the 260 MB/s reached with narrow rows, the catalogue would take 13 hours.
