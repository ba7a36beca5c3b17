# Bulk load

A bulk load is ordinary inserts, ordered through the log. The aim is 250,000 rows a second over eight shards, up to 300M rows. With one shard on
six cores it ran at 30,000 to 85,000, with idle CPUs.

The timings here are single runs on eight cores of a 32-core machine whose load average was between 40 and 135, with the load generator on
the same cores and one disk under everything. They say where time goes. They are not a measure of throughput, and **250,000 has not been shown here**.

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
| Index the next cut while the last one's view is loading | At most doubles the rate. Not built. |
| Index several consecutive cuts at once against the same regions, and publish them in one view | Kept. No format changes: a node could already cross several deltas in one step. |

Such a *wave* has up to twelve cuts of 80 MB, two for each index node. Only its first job commits compactions, so the others know the table beforehand. Extra cuts are made only when they would be
of full size, so ordinary traffic still has waves of one. A young collection gets one cut for every four regions, and an empty one a single cut, which makes its first regions.

4M rows, eight shards, two index nodes, from the first insert until all were sealed and served: 150 s before and 82 s after, which included the changes below. The
load average was 40 to 130 in the first run and 125 to 70 in the second. Both were short of CPU by then.

## Outrunning compaction

Waves alone gained little at first, and some seal jobs took 6 to 12 s. A new collection has two regions. While they are being split, all the rows that arrive go to them,
and the job that commits the split must hold those rows and route them again. The longer the compaction, the larger that job, the larger the outputs, and the longer *their* compaction.
Nothing bounded this: at full rate it would be gigabytes in one job.

Now a wave waits for a compaction to finish once the regions being compacted have gained 160 MB. The backlog fills, and writers are slowed to the pace of splitting. That is
why the first few million rows load slowest. With hundreds of regions few are being compacted at any moment, and one is always about to finish.

## A cost that grew with the square

Nobody knows which region holds a key, so a compaction read every key that the *collection* had changed since its region's base. This was found by reading, since at 10M rows
it is only a few percent. By arithmetic, the last doubling to 300M rows has 3,000 compactions that each read about 100M keys, out of 700 deltas at four requests apiece: some
2 TB and 8M requests, and as much again for a compaction of everything afterwards.

- Leaving keys above the highest one so far off the list would be nearly free. But it helps only if IDs rise, and several loaders with ranges of their own defeat it.
- Compacting sixteen regions in one job would share the lists, but not the millions of small reads of sections, and would need 16 times the memory.
- A region's owners have applied all those deltas already. So a compaction now *borrows* its rows from them, a megabyte at a time, and replays the files only if that fails. Kept.

At first it began only where a region's deltas outweighed it 256 times, which for a region of the usual size is at some tens of millions of rows. It is now 32 times: see [scaling.md](scaling.md). With the threshold set to zero, `test/model` and
three fault scenarios passed.

### A near miss

The known price was that a query node's mistake, which reloading would cure, could be written into a base file. The first version (`628c1ee`) accepted that, and took the rows from one owner. Within half an
hour another change (`f45c157`, mended in `b3fd9f4`) made a node drop a moved region's new rows, and the fault suite caught it. Those runs' files turned out to be sound, since their compactions replayed; the
message of `5d95182`, written before that was known, says otherwise. A large collection would have lost rows for good. The planner's count of live rows is a weak check, since it comes from an owner too, and
a nearly empty region passes the threshold at any size.

Now two owners must give identical rows, or the files are replayed (`5d95182`). That doubles the transfer. It does not help against a mistake that both owners make alike.

Replay itself now fetches eight deltas at once, and looks for keys in a sparse table of its own. Go's map had been about 6% of an index node's CPU at 2M rows.

## What is left

With one shard, 6.7M rows loaded at 63,000 a second on a quieter machine (load average about 35), waiting for seals and compactions on two index nodes. From the 4M-row run, a row costs about 50 µs on index nodes (with the benchmark's final compaction of everything), 25 on query nodes for two copies, 17 on stream nodes for three
replicas and 11 on two gateways. So 250,000 rows a second needs about 26 busy cores, and eight cannot show it. The likely next limits, in order:

1. A wave lasts as long as its first job, whose delta also holds the compactions' leftovers, and is the largest file to write.
2. A full backlog is 16 s of rows, and a tag that old may name a region that is gone. Then the seal job routes the row again. That is most rows at 4M, and should be a few percent at 100M.
3. Every gateway mirrors every row: 130 MB/s each, and up to 2.2 GB. Load through a few large gateways.
4. A node that takes over a region still replays all the deltas since its base, though once for a whole batch of regions.
