# Bulk load (its later splits and its waiting seals are superseded by [the budget](compaction-budget.md))

A bulk load is ordinary inserts, ordered through the log. The aim is 300M rows in 20 minutes, compaction included. It began at 30,000 to 85,000 rows a
second, with idle CPUs. The first half of this entry took it to 87,000 on real machines, and [the second](#on-real-machines) to 262,000.

The timings in the first half are single runs on eight cores of a 32-core machine whose load average was between 40 and 135, with the load generator on
the same cores and one disk under everything. They say where time goes. They are not a measure of throughput.

## It was not the log

The first suspects were the log's fsyncs and its copies. But a load always began fast, at up to 95,000 rows a second on one shard and 143,000 on eight (as fast as
the generator could make rows), and fell only when a shard's 256 MB of backlog was full. The leader spent about 4 µs a row, a third of it in `memmove`, and a gateway
about 7 for each row that it took in, a good part of that on choosing its cell. So the log was left alone. The rate is set by how fast the backlog drains.

## One seal job at a time

Only a seal job changes which regions there are, so they ran in turn: read the seal files, route, write the delta, have it loaded, publish, and only then begin the next.
Every row of a collection went through one index node, 128 MB at a time. On real machines, where one request to the store moved 30 to 45 MB/s, that gave 34,000 rows a second with every CPU idle.

| Way out | Verdict |
|---|---|
| One cut's delta as several files, from several nodes | Changes the view and every reader of deltas. Not built. |
| Index the next cut while the last one's view is loading | At most doubles the rate. Built later: see below. |
| Index several consecutive cuts at once against the same regions, and publish them in one view | Kept. No format changes: a node could already cross several deltas in one step. |

Such a *wave* at first had up to twelve cuts of 80 MB, two for each index node. Only its first job commits compactions, so the others know the table beforehand. Extra cuts are made only when they would be
of full size, so ordinary traffic still has waves of one. A young collection gets one cut for every four regions, and an empty one a single cut, which makes its first regions.

4M rows, eight shards, two index nodes, from the first insert until all were sealed and served: 150 s before and 82 s after, which included the changes below. The
load average was 40 to 130 in the first run and 125 to 70 in the second. Both were short of CPU by then.

## Outrunning compaction

Waves alone gained little at first, and some seal jobs took 6 to 12 s. A new collection has two regions. While they are being split, all the rows that arrive go to them,
and the job that commits the split must hold those rows and route them again. The longer the compaction, the larger that job, the larger the outputs, and the longer *their* compaction.
Nothing bounded this: at full rate it would be gigabytes in one job.

Now a wave waits for a compaction to finish once the regions being compacted have gained 160 MB (since doubled). The backlog fills, and writers are slowed to the pace of splitting. That is
why the first few million rows load slowest. With hundreds of regions few are being compacted at any moment, and one is always about to finish.

## A cost that grew with the square

Nobody knows which region holds a key, so a compaction read every key that the *collection* had changed since its region's base. This was found by reading, since at 10M rows
it is only a few percent. By arithmetic, the last doubling to 300M rows has 3,000 compactions that each read about 100M keys, out of 700 deltas at four requests apiece: some
2 TB and 8M requests, and as much again for a compaction of everything afterwards.

- Leaving keys above the highest one so far off the list would be nearly free. But it helps only if IDs rise, and several loaders with ranges of their own defeat it.
- Compacting sixteen regions in one job would share the lists, but not the millions of small reads of sections, and would need 16 times the memory.
- A region's owners have applied all those deltas already. So a compaction now *borrows* its rows from them, a megabyte at a time, and replays the files only if that fails. Kept.

At first it began only where a region's deltas outweighed it 256 times, which for a region of the usual size is at some tens of millions of rows. It is now 32 times: see [scaling.md](../performance/scaling.md). With the threshold set to zero, `test/model` and
three fault scenarios passed.

### A near miss

The known price was that a query node's mistake, which reloading would cure, could be written into a base file. The first version (`628c1ee`) accepted that, and took the rows from one owner. Within half an
hour another change (`f45c157`, mended in `b3fd9f4`) made a node drop a moved region's new rows, and the fault suite caught it. Those runs' files turned out to be sound, since their compactions replayed; the
message of `5d95182`, written before that was known, says otherwise. A large collection would have lost rows for good. The planner's count of live rows is a weak check, since it comes from an owner too, and
a nearly empty region passes the threshold at any size.

Now two owners must give identical rows, or the files are replayed (`5d95182`). That doubles the transfer. It does not help against a mistake that both owners make alike.

Replay itself now fetches eight deltas at once, and looks for keys in a sparse table of its own. Go's map had been about 6% of an index node's CPU at 2M rows.

## On real machines

The rest was measured on 28 virtual machines: 3 stream, 6 index and 6 query nodes of four cores, one gateway of eight, and SeaweedFS on ten of two. There were four
shards. Each line is one run, which adds to the one before. Rates count acknowledged rows, of which up to 8M are still in the logs.

| Build | Rows a second | It waited for |
|---|---|---|
| Before, on a [similar cluster](../performance/scaling.md) | 67,000 to 87,000 | A wave's first job |
| Larger waves, shared remnants, patient compaction (`e2381e7`) | 82,000 over 22M, and falling: the last waves took 63 s | The store, which another load shared |
| Files read from their writers (`1e53171`) | 200,000 over 36M, and about 215,000 once waves were full | Indexing for 8 s and loading for 5, in turn |
| Overlapping waves (`2b657c8`) | 202,000 over 55M, but four index nodes were missing for two minutes; 240,000 at the end | Query nodes' key lookups, and the gateway |
| Keys looked up together (`95e4a28`) | 262,000 over the first 36M | Nothing alone: the gateway was 80% busy, index nodes 50 to 85% |

The third line also had the store to itself, and a script that spreads writes over all its machines, so not all of its gain is ours. After the fourth line's last
row, compaction went on for 105 s. Peak memory in the third was 11.9 GB on a stream node (four replicas), 9.2 on the gateway, 5.9 on an index node and 4.8 on a query node.

On 4 stream, 16 index and 34 query nodes and 4 gateways, [300 million rows](../performance/full-load.md) then loaded at 337,000 a second.
[A later load](../performance/full-load.md#9-the-third-30-minutes-passed), whose stream nodes had six cores and not four, ran at 510,000.

### The backlog bounds the rate

A row stays in its log until a view with all its copies has passed it. So the rate is at most the backlog over that time, and 280,000 rows a second with a stay
of 25 s needs 7M rows. Four shards had room for 2M. They now share up to 4 GiB. More shards would have done the same, but every barrier and growing search pays for each.

The stay was also a whole wave longer than it need be. A view waited 200 ms for second copies, which is nothing beside loading a wave, and the floor then lagged until the
next. It now waits 200 ms for each cut. And cuts are written four at a time: one at a time would by itself have capped a load near 300,000.

### Every job can carry remnants

Compactions evict about a quarter of their rows, and the first job of a wave placed them all. By arithmetic it was three or four times the size of the others, and after a load, when
waves have one cut, it would have held gigabytes. A later job could not take any, since a remnant must lose the keys that the earlier cuts change, and their deltas do not exist yet.

- Empty cuts for remnants, ahead of the real ones, would have to be planned before anybody knows that they are needed, and even a cut of one tick may hold a write. Not built.
- The earlier cuts' *seal files* do exist. Their keys are now a part of their own, and a job reads those. Kept, for up to ten jobs, since the reads grow with the square.

If one job fails the whole wave is now sealed again, because the others have routed rows to regions whose remnants it had. When writes stop, empty cuts are made as
long as remnants wait. I changed the seal file's layout and forgot its version, so an older index node called the files damaged for ever. They are now at version 2.

### How often to rewrite

A region that is rewritten each time it has grown g times costs 1/ln g rewrites a row. This table is arithmetic.

| | Rewrites a row, in the load | And after it | |
|---|---|---|---|
| As under churn, g = 1.9 | 1.56 | 0.59 | |
| Patient, g = 3.2 | 0.86 | 0.77 | Kept, while cuts are queueing |
| g = 6 | 0.56 | 0.85 | Jobs of 400,000 rows, and nearly every delta kept |
| Draw cells too small, and let them fill | 0.72 | none | Leaves cells from a quarter of the rows, most rows in deltas, and slow restarts |

So overfilling saves a quarter, where I had expected half: what is put off must mostly be done at the end. A region now splits three or four ways, starting
from its old centres. If one gains 256 MB the load is slowed. Nothing is moved or merged meanwhile. Afterwards the oldest regions go first, so that deltas leave the store as
bases arrive. At 50M rows (27 GB) the store held 52 GB of files, some of them another run's, in 63 GB of volumes.

That leaves every region with under 0.3 added, and each draws its next threshold from 0.6 to 1.2. At 300M rows and 60,000 inserts a second they should
come due from the 25th minute to the 100th, and crowded ones sooner. So there is no wall, but a short run just after a load sees less compaction than its share.

### The store was the limit

With all that, the first run was no faster than before, and a small read took 300 ms. I guessed that SeaweedFS fetched a whole chunk for each. On loopback it does not:

| | Processor time in SeaweedFS |
|---|---|
| Writing | 12 to 15 ms a MB |
| Reading 1 to 8 MB | 2.5 to 8 ms a MB |
| Reading 16 bytes to 30 KB | 3 ms a request |

On the machines, tunnels about double that. At the target rate some 3,000 requests a second and 800 MB/s of reads would have left nothing of 24 machines. Yet nearly every
read is of a file that an index node wrote seconds ago. So in a rush it [keeps](../../internal/cluster/peercache/shelf.go) its files for a minute, its mark goes in their names, and readers ask it first.
Any failure falls back on the store. Query nodes' reads of the store went from over 300 MB/s to none.

The price is that nobody reads the store's copy before the logs are trimmed, which used to be a check on it. Those puts now carry an MD5, for 5% of an index node's time. Seal
files still go through the store. Pulling them from the stream nodes would save a third of the writes, but they queue for too long to be kept, and it did not seem needed.

### Overlapping waves

Index nodes then idled while a wave was loaded, and query nodes were 10% busy while it was indexed. In a rush a wave now begins as soon as the one before is *proposed*, against
that proposal's regions. If the proposal is withdrawn both are sealed again, which was already the cure for everything. The backlog must hold three waves, so they shrank to 16 cuts. With
no compaction running, two in a row took 4 and 6 s each, which is about 500,000 rows a second.

### What more query nodes do not share

Every query node looks up every changed key: for the regions that it serves, again for those that are coming, and again for each batch that it loads. That was 32% of its time,
at about 400 ns a key, all of it cache misses. Taking the keys table by table, and touching 64 entries before examining any, made it 118 (`BenchmarkSweep`, on a busy machine).

### Bugs

- **A borrowed view expired between two pages.** It lasts 3 s once a newer one has all its copies, a large region takes longer, and the fallback replays every delta. Found by reading,
  and the prompt floor would have made it usual. A page now extends the view.
- **A stalled load was taken for a finished one.** In the last run an index node was killed, which cost nothing visible, and then a query node. That held the floor while it
  reloaded, so writes stopped, and the planner began compacting everything, which slowed it further. Writes were refused for 90 s. The planner now waits for the floor
  (`c82110e`), but that has not been timed. The run ended with exactly the right number of rows, no miscount, and a recall of 0.957.
- **At 768 dimensions a region could be overfull but not due,** and throttle the load until it no longer looked like one. Found by arithmetic.

## What is left

1. A query node that restarts stops a bulk load until it has reloaded, since the logs are full. Meanwhile the others keep every replaced region on disk.
2. Regions born together come due together. Below 30M rows two thirds of them can be under compaction at once, and every row that they gain is routed twice.
3. Every gateway mirrors every row, and its sampler files the whole backlog again for each view: a fifth of its time in a load.
4. A stream node holds its backlog twice, in the log and in the segment.

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### Bulk loads and large clusters

- In a bulk load, [several deltas](../../internal/role/coordinator/planner/seal_batch.go) are made at once. New files are read from their [writers' memory](../../internal/cluster/peercache/recent.go) instead of the store.
- A job that holds up the seals is [repeated](../../internal/role/coordinator/planner/straggler.go) on an idle node.
- Normally each query node reads its own sections of a delta. In a large cluster, a few index nodes read it once and [relay](../../internal/role/indexer/courier.go) the sections. The code calls them couriers.
