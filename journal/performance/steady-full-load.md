# The full load under steady compaction (superseded by [a run with room for a fault](full-load-with-headroom.md))

**No run at the full rates passed, even on 172 cores, and none lasted 30 minutes.** A query with its writes cost 2.7 ms, so the full rates need 67 busy cores before kernels and tunnels.
172 cores answered them, but missed every limit on latency, and a stream node's failure overloaded the others. No answer was wrong, and nothing was lost.

## The question

Do 300M rows of 128 dimensions take the full rates on 96 cores for 30 minutes, through the eight faults of [the last attempt](fewer-cores.md), with compaction at its long-run rate?
If not, what binds? And do 30M rows of 768 dimensions take half those rates through the loss of a zone?

One machine of 32 cores cannot say. The rows need 150 GB of memory and the rates about 50 busy cores. Compaction's budget, checkpoints, read replicas and warm restarts
have run on at most 10M rows, where a collection has 200 regions and not 7,000, and loopback has none of the delay that set the last attempt's tail.
The smallest cluster that answers it has the 96 cores, three load generators, and enough machines to give the object store 500 GB of disk.

## The machines

They were virtual AMD EPYC machines with AVX-512, 4 GiB a core and 25 GB of disk. Query nodes had four cores and kept no float32. Gateways and stream nodes had eight. The store was SeaweedFS on 27 more.
Their network is a tunnel that took about one core of each, and no machine sent over 385 MB/s. Under load a round trip took 2 to 6 ms. The hosts took up to 3 of a machine's 8 cores, so we
gave up four machines and took others. One replacement later lost 2 cores too. Every figure is from one run, with seed 20270108 and three shards. The reports are in [steady-full-load/](steady-full-load).

We rehearsed twice at 10M rows on 14 busy cores, with `scripts/large-run/rehearse.sh`. At 6,000 queries a second the stateless gateways collapsed, with thousands of forwarded writes queued on one lock.
At 2,500 the faults took the strong p99 to 92 ms and the deletes' to 594. Every promise held in both. `--rewrite-rate` enforces the rule for compaction, and we gave it 2.0, from [the latest soak](cheaper-writes.md).

## Trials without faults

270M rows took 28 minutes to load, and the trials added the rest. The build changed between them.

| Cores | Gateways | Query machines | Queries/s answered | Seconds | CPU ms a query | p99 ms: strong, bounded, delete | Note |
|--:|---|--:|--:|--:|--:|---|---|
| 152 | 5 with replicas | 16 | 12,100 of 25,000 | 40 | 5.8 | failed | Just after the load, with an older build |
| 104 | Stateless, on the query machines | 16 | 16,000 of 16,000 | 70 | 2.65 | 199, 177, 123 | Query machines were 80% busy, so 96 cores were not tried |
| 136 | 5 with replicas | 16 | 23,400 of 25,000 | 50 | 2.92 | failed, failed, 430 | One gateway's searches ran away |
| 152 | 5 stateless | 20 | 25,000 | 150 | 2.70 | 366, 367, 155 | Regions were moving |
| 172 | 7 with replicas | 20 | 25,000 | 270 | 2.68 | 299, 189, 345 | We replaced a leader's machine. The best interval had 89, 71, 85 |

Of the 2.7 ms, query nodes took 1.3, gateways with replicas 1.05, stream nodes 0.15 and index nodes 0.14. An earlier build needed 1.79 without compaction, on other processors.
The largest difference that we know of is recall. [Keeping it for broad categories](../bugs/bug-332-recall-of-broad-categories.md) means 0.974 on average, which takes about 600 cells here, where 0.957 took about 430.
Scanning is two thirds of a query node. Routing is a third of a gateway, and tagging and the growing rows an eighth each.

A warm restart of every node at once took 70 to 120 s, with 25 to 39M rows on each query node.

## Three attempts at the 30 minutes, on 172 cores

**The first** (95188ff0, seven gateways with replicas) was stopped in its fourth minute, before any fault. One gateway was probing 38,900 cells a search, and held up every delete: [bug 342](../bugs/bug-342-nprobe-runs-away.md).
We killed the benchmark and the checker, so it has no verdict.

**[The second](steady-full-load/second.txt)** had that build with a cap on the blind spot, much like the fix that was kept. It was stopped after 410 s and four faults, with 2.6M calls failed: [bug 347](../bugs/bug-347-a-stream-nodes-fault-overloads-the-others.md).
Recall was 0.972, 88,957 keys read back correctly, and the checker found every promise kept. The stream nodes' disks of 8 GB were also nearly full, with under 1 GB of that in logs. We take the rest to be the record of last writes.

**[The third](steady-full-load/third.txt)** had six stateless gateways, four stream nodes, and a change to the rule for slow leaders. The three read replicas were near saturation, and refused up to 6% of the calls before any fault.
So we brought the last faults forward, and stopped it after 17 minutes. Its logs were on the larger disk, where a power cut drops no unsynced write. The leaders for minutes 6 to 8 were chosen at minute 5.

| Minute | Fault | Fewest queries answered a second | How long it cost |
|--:|---|--:|---|
| 4 | A leader and read replica paused for 10 s | 3,700 | 50 s |
| 5 | A gateway killed, and restarted after 30 s | 24,600 | |
| 6 | 100 ms of delay on a leader and read replica, for 20 s | 13,900 | 30 s |
| 7 | 5% loss on a leader, for 20 s | 22,900 | |
| 8 | A leader, read replica and coordinator cut off for 10 s | 4,900 | 30 s |
| 9 | A query node killed, and restarted empty a minute later | 17,800 | Until the next fault |
| 11 | The power cut for 20 s on a leader, read replica and coordinator | 1,600 | 50 s |
| 13 | A leader and read replica destroyed, and replaced 3½ minutes later | 0 | Until the load stopped |

8.7M calls failed, which is a quarter. After the last fault the leads went round again, and two shards stalled until the load stopped. Another 42 machines were starting and loading on the same hosts by then.
Compaction rewrote 1.68, 2.07 and 2.70 rows for each inserted, by thirds, and its debt rose from 1M rows to 16M. We do not know why.
Recall was 0.977, all 225,735 just-written rows were found, and 86,862 keys read back correctly. [The checker](steady-full-load/third-check.txt), on a small collection of its own, found no broken promise in 271,813 calls. It does not judge recovery times.

Even without faults, a read replica stalled for 0.3 to 1.9 s every ten seconds or so. One dump of its goroutines in such a stall had searches waiting for a snapshot, and for the lock on the index of growing rows.
We suspected the gathering of huge pages, but 950 samples of its threads showed none blocked by that.

## Real traffic

The same cluster, with 364M rows, then ran at 12,000 queries a second. The large collection has no fields to filter by.

| Traffic | Seconds | p99 ms: strong, bounded, insert | Failed calls |
|---|--:|---|--:|
| [No retry IDs, edits of 1,000 rows a second, and 79 bans](steady-full-load/real-traffic.txt) | 300 | 2,804, 1,028, failed | 1.2M |
| [Beside that, the marketplace's filters](steady-full-load/real-traffic-filters.txt), at 500 a second on 1M rows | 300 | 720, 363, 709 | 1,014 |
| No retry IDs, and nothing else | 30 | 100, 79, 143 | 0 |
| [The standard workload](steady-full-load/12000.txt), with recall not sampled | 50 | 70, 60, 64 | 0 |

**In the first, nearly every insert timed out, for all five minutes.** No answer was wrong. A node that led two shards used 4.8 cores. Lookups in the record of last writes took a quarter of that, and the shards' own loops 30%.
In those loops, `rebaseEdit` took a quarter, and each round walked the whole queue of writes. We suspect the edits, but did not try them apart from the bans and the second collection.

## The wide rows

**They were not served.** We gave them 96 cores in three zones, with a store of their own. The load reached 5.1M rows of 30M in six minutes, at 19,000 a second at best, while one machine led two shards and sent 250 MB/s.
Half the full rates is 30,000 a second, and there was no time left for the run, so we gave the machines back. A bulk import might have loaded them in time.

## What broke at this size

**A bulk load herded the leads onto one machine.** [Slow nodes](../log/slow-nodes.md#a-bulk-load-looked-like-a-slow-leader) has the cause, and half a cure.

**The load's tail took too long to checkpoint.** It left 750 deltas, with about 110M keys. Each job read all those keys to write 256 MB, and took 28 s, or 67 beside compaction, so many were hedged.
Nine ran at a time, which would have taken over ten minutes. A tail of over 16 GiB now gets groups three times as large on every worker, and the hedge allows for the keys. The rest was then mostly done in two minutes.
The work still grows with the square of the tail.

**Every seal was late.** Through this store a seal of the full load takes 4 to 6 s, and compaction yielded at 3. In a trial of 50 s nothing was committed for the first 40.
A seal now gets a second more for each 10 MB, and in the next trial every interval of 10 s committed some. That trial also had more query nodes.

## What to try next

1. Reproduce the failure of real traffic on one machine. It may not need many rows.
2. [Bug 347](../bugs/bug-347-a-stream-nodes-fault-overloads-the-others.md). Test it with a cap on each node's bandwidth, which loopback lacks.
3. Send fewer bytes. A stream node with a read replica receives about 90 MB/s, of which the writes explain under half. Each `Finish` names some 600 cells.
4. Probe fewer cells for the same promise. 96 cores need a query to cost about 1.6 ms, and 64 about 1, if the processes may use two fifths of the cores, as here.
5. Keep writes going between trials. Each pause made compaction rush, after which it did too little for minutes.
