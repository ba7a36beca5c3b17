# A load's memory and disk, backfills, and waves of splits

Outside measurements of `tidewater up` found four things. Loading 2.6 GB of vectors took 20 GB of memory. A backfill spoiled searches.
The index reported nothing pending while minutes of splitting remained. And after a load there was no compaction for a long time, and then a wave.
The goals were 10M rows of 128 dimensions within 10 GB of memory and 15 GB of disk, and searches that keep their p99 while a collection doubles.
**The memory and the p99 were met, in two runs each. The disk was not,** until [later](vectors-on-disk.md).

The earlier tests missed all this because [the bulk load](bulk-load.md) was tuned for speed on 28 machines, with a role to each, and its limits were
per process or per core. Nobody added them up for thirteen processes on one machine. The benchmark also searches only after a load has finished.

Each figure below is one run. We loaded with `tidewater bench --skip-compaction --duration 0`, and twice a second summed the resident memory of all nodes and
the blocks of all files, until compaction had stopped for 12 s. A breakdown is at the moment of the peak of the sum.

## Memory

Heap profiles at the peak showed a gigabyte of unsealed rows on each of two gateways, and twice on each of three stream nodes. Later the peak moved to the index nodes,
which kept every file that they had written for a minute, up to 5 GB each. That is also why they stayed large after a small load.

This table is for 3M rows on 16 cores of a busy machine, so it has no times. Each line adds to the one before.

| Change | Peak, GB | Stream | Gateway | Index | Query | All, 12 s after |
|---|---|---|---|---|---|---|
| Before | 17.0 | 8.6 | 3.8 | 3.0 | 1.4 | 7.2 |
| A backlog of 256 MiB on one machine, in place of 1 GiB | 10.7 | 3.0 | 1.3 | 4.1 | 2.2 | 5.9 |
| The growing segment points into the log's entries | **11.7** | 2.2 | 1.3 | 5.3 | 2.7 | 6.8 |
| No cache of new files when the store is a folder | 7.9 | 1.7 | 1.3 | 2.3 | 2.3 | 2.0 |
| Less garbage allowed on stream and index nodes | 7.4 | 1.8 | 1.3 | 2.1 | 2.0 | 2.0 |
| At most 512 MiB of regions under compaction for each machine | 7.2 | 2.1 | 1.3 | 1.7 | 2.0 | 2.0 |

The third line is worse in total, probably because that run was twice as fast and so had more files in its cache. The last two gains are no larger than the differences between runs.

The backlog follows the number of machines, as told by the members' addresses. We considered a flag for memory, or reading the machine's. The first is one more setting,
and the second would let a large machine spend memory that buys nothing. Nine machines or more get the 4 GiB that they had. Loads on fewer, but more than one, were not timed.

The short backlog has two costs. Inserts are refused sooner when sealing stops. And four cuts can seldom queue, so the planner seldom infers a bulk load, and does not
put compaction off: at 3M rows it ran 108 small jobs. The old build had run 42 large ones, and had not quite finished. The whole was no slower, as 10M rows on an otherwise idle machine of 32 cores show.
That machine's host was contended in both runs, so the times are rough.

| 10M rows | Before | After |
|---|---|---|
| Peak memory, GB | 31.0 (index 16.5, stream 6.0, query 5.9, gateway 2.5) | **9.2** (query 4.2, stream 1.9, index 1.5, gateway 1.4) |
| Memory 12 s after the last compaction | 15.7 | 4.6 |
| Peak disk, GB | 30.6 (query nodes 15.7, store 14.5) | **24.4** (query nodes 12.4, store 11.5) |
| Disk at rest | 17.2 | 16.9 (query nodes 10.3, store 6.2, etcd 0.4) |
| Last row acknowledged; last compaction | 87 s; 127 s | 79 s; 117 s |
| CPU of all nodes | 1,615 s | 1,219 s |

A second run, with every change here and other work of the same day, peaked at 9.3 GB of memory and 24.6 GB of disk (query nodes 12.8, store 11.4), and was done in 103 s.
It rewrote each row 2.6 times, and the first 2.4.

## Disk

Two float32 copies on the query nodes and one in the store are 15.5 GB, so the goal cannot be met until the query nodes' copies shrink. The store's peak was 6.1 GB of base files,
4.8 of deltas and 0.6 of remnants, for 5.2 GB of rows. A delta stays until every region has been rewritten past it, and replaced files stay for 5 to 10 s more.

Seal files and remnants waited that long too, although no view names them. They were 1.1 to 1.3 GB in most of the runs at 3M rows. A load's are now deleted when their view is published.
That came after the tables above, and did not lower the peak at 10M rows, which falls after the last seal. Rewriting old deltas without their obsolete sections would save more, at the price of more writes. It was not built.

## A backfill

Eight cores served 2,500 queries a second with their usual writes, while a second client doubled a collection of 1.5M rows as fast as it was allowed, in calls of 1,024 rows.
The window is the backfill and about 15 s more. Without a backfill the p99s were about 20 ms for strong queries and inserts, and 9 for bounded ones.

| | Backfill took | p99 ms: strong | bounded | small inserts | Failed queries | Failed inserts |
|---|---|---|---|---|---|---|
| Before | 13 s | failed | failed | failed | 3,722 | 3,306 |
| The shorter backlog alone | 30 s | failed | failed | failed | 13,097 | 10,065 |
| **Paced at 2 MiB/s for each gateway core** | 63 s | 37 | 23 | 50 | 0 | 0 |
| Paced at 1 MiB/s | 125 s | 32 | 17 | 42 | 0 | 0 |

We had guessed that a shorter backlog might be enough, since searches scan it. It made things worse, because the overload lasted longer. So a gateway that is
serving 50 reads a second now makes inserts of 100 rows or more wait their turn. Waiting is cheaper than refusing, which has the client send the rows again.
The p99 still doubles, but stays under half of its limit of 80 ms. Halving the rate bought little.
A second run at 2 MiB/s, on a later build, had p99s of 26, 13 and 34 ms and no failure.

The rate is fixed. One that followed the searches' latency could use an idle cluster better and protect a nearly full one, but slow exact searches would starve the backfill, and
compaction's cost arrives too late to steer by. So a cluster with less than about a fifth of its cores to spare may still miss its p99, and [a later run](../performance/one-machine.md#a-backfill) missed with a third to spare. A backfill in small calls, or through a gateway
that serves no reads, is not paced.

## Waves

Each region draws the share of added rows at which it is rewritten, from 0.6 to 1.2. Regions written together therefore do nothing until the collection has grown by 60%.
Drawing the first share from zero upward would mend that, but a view would have to record which regions were written together.

Instead each inserted byte earns 1.5 bytes of credit, which is just under what growth costs in any case. Every compaction spends it, and what is left rewrites the most urgent
region early. Nothing is stored, and regions that are out of step use all the credit by coming due. In the planner's test, with real jobs on small regions, these are the rows
rewritten for each row inserted, in steps of 20% growth after a full compaction:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 0.00 | 0.50 | 2.08 | 2.16 | 1.41 | 1.67 |
| After | 1.09 | 1.54 | 1.43 | 1.60 | 2.19 | 1.59 |

That is 20% more rewriting over these steps, which is the price of having no lull. Deletes add to the long-run rate and earn little credit, so a run with deletes still begins below a soak's figure.
`tidewater bench` now reports the ratio for the window and for each third. It has not been measured at a large scale.

## Pending rows

`pending_index_rows` counted only unsealed changes. Once there are none, the gateway now asks the planner for the rows of the regions that are being compacted, are due, or will be due when writes
have paused. The last matters, because most of a load's splits begin only after six quiet seconds. Before, the benchmark called 10M rows ready 27 s before the last compaction. Now the two coincide.

We did not add the two counts, since under steady writes some region is always being compacted, and the sum would say little about the backlog. If the coordinator does not answer,
the gateway reports every row that is not in a base file.
