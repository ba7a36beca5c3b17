# The full load, on what was left of the budget

**The brief's rates were held within every p99 under steady compaction, for the first time.** It was one window of 510 s on 256 cores, with 250M to 270M rows of 128 dimensions and seven faults. No call failed, and no answer was wrong.
**That is short of the goal** of 300M rows, 30 minutes, eight faults and at most 128 cores. The build was 1557fcab and the seed 1302395175. [The reports](full-load-on-a-small-budget) are kept.

## The question, written before the run

Do 300M rows of 128 dimensions take the brief's rates within every p99 while compaction runs at its long-run rate, given the cores that they need? And is [that rate](../handoff/waves-of-compaction.md) level at about 2.3 on real machines?
One machine cannot hold the rows or answer the queries.

197 core-hours of borrowed machines were left. The window of 30 minutes needs about 450, [wide rows](plan-for-wide-rows.md) 290, and 600 machines 770 or more. So there is one run, of the full load, with no trial before it and no second try.

| | The plan | Why |
|---|---|---|
| Cores | 256: 4 × 8 stream and meta, 10 × 8 gateway, 32 × 4 query, 4 × 4 index | [132 were busy](full-load-on-stolen-hosts.md) last time, and tails rise once machines are over half busy |
| Shards | Four, on four machines | A strong read is slow when [two followers of one shard](../log/stolen-followers.md) are on busy hosts. Six pairs of machines now share a shard, where fourteen did. A lead sends 96 MB/s in place of 65 |
| Rows | 292M loaded, so that the window begins at 300M | Fewer if the load is too slow for the budget |
| Warm-up | 200 s | The rush after a load leaves compaction idle for about three minutes |
| Window | 630 s, or what the budget then allows | |
| Faults | None in the first two thirds. In the last, a leader is paused, a gateway killed and a query node killed | Three in ten minutes are as frequent as eight in thirty. The report gives each third by itself. The power cut and the destroyed machine, which cost most last time, are left out |
| Compaction | Each third within a fifth of 2.3 | The model's figure |

Whatever the result, it cannot be the pass that was asked for: that has 30 minutes, eight faults and at most 128 cores.

## Where the run left the plan

| Change | Why | Which way it cuts |
|---|---|---|
| 243M rows were loaded, and the window was 510 s after 180 s of warm-up | The load fell to 290,000 rows a second, and 292M would have left five minutes | Easier |
| Two machines were replaced before the window: a stream node and a load generator | Their hosts had stolen 56% and 52% of the time that they wanted. A query machine at 51% and a gateway at 39% stayed | Easier |
| Seven faults in place of three, all in the last third | The first two thirds had left room. We added the power cut after seeing what the other six had cost | Harder, but chosen with the result in view |
| The delay and the loss each struck a follower | They were aimed in advance, and the leads had moved | Easier than the faults of the last run |
| The logs were not on the disk whose unsynced writes a power cut drops | That disk has only 8 GB | The cut was a silent crash, and did not test syncs |

The machines were virtual, on shared hosts, and their network was a tunnel on their own cores. The benchmark sends each call to the best of five gateways by latency, so its figures suppose such a balancer. The store had 74 more cores.

## The window

| p99, ms | Limit | The window | First third | Second | Last, with the faults | [The last run](full-load-on-stolen-hosts.md), 30 minutes |
|---|--:|--:|--:|--:|--:|--:|
| Strong | 80 | 62 | 51 | 50 | **94** | **108** |
| Session | 80 | 45 | 40 | 41 | 53 | 78 |
| Bounded | 80 | 44 | 40 | 41 | 50 | 73 |
| Inserts | 150 | 66 | 49 | 44 | 122 | **Failed** |
| Deletes | 150 | 106 | 97 | 79 | **161** | 135 |
| Rows rewritten for each inserted | | 2.25 | 2.39 | 2.29 | 2.08 | 2.8 |
| Recall | 0.95 | 0.982 | 0.980 | 0.986 | 0.980 | 0.980 |
| Processor time a query, ms | | 2.70 | 2.67 | 2.66 | 2.78 | 3.79 |

The last third would miss by itself. Its faults came every 24 s, where the goal has one in 225. Compaction's debt went from 4,700 rows to 1,200, and the backlog and the memory a row were flat.
The count of rows afterwards was exact, and 99,758 keys read back correctly. One condition was waived, as in every run with faults: killed processes could not be measured.

[The checker](full-load-on-a-small-budget/check.txt) ran on a collection of its own through every gateway, and found no broken promise in 1.36M calls. It does not judge recovery times. Apart from the killed gateway, its longest stall was 0.7 s.

| Second | Fault | Strong p99 of its worst ten seconds, ms | Bounded | Delete |
|--:|---|--:|--:|--:|
| 353 | A leader paused for 10 s | 139 | 54 | 173 |
| 365 | A gateway killed, and restarted after 30 s | With the next | | |
| 373 | 100 ms of delay on a follower, for 20 s | 103 | 46 | 309 |
| 399 | 5% loss on a follower, for 20 s | 150 | 44 | 194 |
| 423 | A query node killed, and restarted empty a minute later | 58 | 50 | 95 |
| 431 | A leader of two shards cut off for 10 s | 116 | 56 | 166 |
| 460 | The power cut for 20 s on the coordinator, which led two shards | 219 | 62 | 273 |

## Why it passed this time

Several things differed from the last run, and one run cannot give each its share.

- **Fewer rows.** A search probed about 700 cells, against 1,400 at 460M rows, and 100 cores were busy where 132 had been. This is probably the largest part. At 317M rows the last run's calm strong p99 had been 50 to 80 ms.
- **Four shards on four machines.** Only two of the 35 intervals without a fault were over a limit. We did not count the seconds in which both followers of a shard were on busy hosts.
- **Level compaction.** The model had predicted 2.2 to 2.5, and the run gave 2.25 from 140 s after the traffic began. Eight minutes cannot show that no wave comes after 35.
- **The hosts.** They stole 9 to 12% of the cores, against 9 to 15% last time.

## Where the time went

[The tables](full-load-on-a-small-budget/breakdown.md) have every role and stage, and [the limits](where-the-time-goes.md#beside-the-limits) are counted as before.

| | Took | Limit | The slowest 1% | What most of it was |
|---|--:|--:|--:|---|
| Inserting 243M rows | 750 s | 420 s, for four leaders that send five copies at 385 MB/s | | One machine had two leads throughout, since a fourth was on a busy host |
| Until they were compacted | 1,010 s | The same | | 16 index nodes rewrote 660,000 rows a second |
| A typical bounded read, at the gateway | 10 ms | 5 | 49 | The way to the query nodes and back: 8 ms, and 28 in the tail |
| A strong read | 19 ms | 7 | 95 | In the tail, 67 ms of waiting for a leader |
| An insert | 17 ms | 7 | 113 | The commit |
| A delete | 32 ms | 10 | 157 | The commit, and as long again for the read replicas |

| Role | Cores | Computing | Kernel and tunnel | Stolen | On disk | Idle | Busy or stolen: the median machine, the 90th percentile, the last |
|---|--:|--:|--:|--:|--:|--:|---|
| Gateway | 80 | 33% | 15% | 12% | 0% | 40% | 60, 64, 67 |
| Query | 128 | 26% | 12% | 9% | 0% | 53% | 45, 58, 69 |
| Stream | 32 | 19% | 13% | 9% | 4% | 55% | 37, 45, 45 |
| Index | 16 | 23% | 10% | 7% | 0% | 60% | 36, 55, 55 |

Typical calls are two to three times their limits, and they mostly wait. The four stream machines held up 81% of the slow calls, over two thirds of which came in the faults' intervals. The query machine whose host stole most was given half the usual reads, and held up 2%.

## What it leaves

- **Cores.** 100 were busy, so 128 would be 78% busy before any stolen time, and [70% has missed every limit](steady-full-load.md). We had no budget to drain machines until it failed.
- **One stall is unexplained.** At second 141 a leader that was sending 294 MB/s handed over a lead. Calls at one gateway then waited up to 2.5 s for that machine, while the other nine gateways logged none over 0.7 s. With four machines, three leads nearly fill a link.
- Four seconds after the delay ended, the shards held eight elections within a second. The deletes' worst interval was then.
- A replaced stream node rejoined its three logs one after another, about 35 s apart, so two shards had no spare replica for a minute or more.
- Real traffic, wide rows and 600 machines did not run. The run cost 193 core-hours, of which starting and loading took 60%.
