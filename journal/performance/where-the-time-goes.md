# Where the time goes at the full load

These tables are from [`breakdown.py`](../../scripts/large-run/breakdown.py), for [the planned run](plan-for-the-full-load.md) on 192 cores. **The first tables had 260M rows and the last 427M, and each figure is of one run.**
The machines are virtual and share their hosts, and their traffic passes through a tunnel that uses their own cores. The store's machines and eight extra index machines were not collected.
[A later run, which passed,](full-load-on-a-small-budget.md#where-the-time-went) has its own tables. [The method](naming-the-straggler.md) has its own entry. Three figures in a cell are the median machine, the 90th percentile and the last.

## Beside the limits

| | Took | Limit | How the limit was counted |
|---|--:|--:|---|
| Inserting 260M rows | 866 s | 410 s | Six leaders send 138 GB to two followers and three gateways, at the 280 MB/s that each reached in its busiest second |
| Until they were compacted | 1,215 s | 410 s | If compaction kept up |
| A typical bounded read | 33 ms | 5 ms | 1.2 rounds of one round trip and 0.4 ms of work, and 1 ms in the gateway |
| A strong read | 68 ms | 7 ms | A round trip to the leaders and theirs to a follower, while the search goes on |
| An insert | 50 ms | 7 ms | The same two, and a sync of 0.9 ms |
| A delete | 82 ms | 10 ms | A third, to the read replicas |

A round trip is taken as 3 ms. Opening a connection between healthy machines took 2 to 4 at the median under this load. **Loading is within three times its limit, and calls are seven to ten times theirs.**

## The load

The shares are of the 866 s of inserts. A machine had finished once it had moved 99% of its bytes.

| Role | Finished after, s | Computing | Kernel and tunnel | Stolen | On disk | Idle | Sending, MB/s |
|---|---|--:|--:|--:|--:|--:|---|
| Stream | 848, 1,057, 1,057 | 22% | 26% | 9% | 6% | 37% | 163, 170, 170 |
| Index | 1,182, 1,183, 1,183 | 24% | 13% | 12% | 0% | 51% | 155, 162, 162 |
| Query | 1,181, 1,187, 1,190 | 15% | 7% | 8% | 0% | 69% | 12, 14, 15 |

The three gateways that took the load finished at 849 s, were at most 56% busy, and received up to 216 MB/s. There is no long tail among query or index machines: all waited for the same compactions, which ran for six minutes after the last insert.
No role was short of processors. The first two minutes ran at a third of the later rate. We did not measure what set that later rate, since the store was not collected.

## The full rates

This is 21 s of the first trial, two minutes after every node had been restarted, with no fault. It missed: in the intervals around it, clients saw a p99 of 150 to 230 ms for strong reads and 140 to 200 for bounded ones.

| Role | Cores | Computing | Kernel and tunnel | Stolen | On disk | Idle | Busy or stolen, % | Sending, MB/s |
|---|--:|--:|--:|--:|--:|--:|---|---|
| Gateway | 56 | 49% | 10% | 13% | 0% | 28% | 71, 82, 82 | 29, 32, 32 |
| Query | 96 | 41% | 11% | 9% | 0% | 39% | 61, 77, 78 | 2, 2, 3 |
| Stream | 24 | 17% | 18% | 21% | 6% | 38% | 55, 78, 78 | 60, 74, 74 |
| Index | 16 | 5% | 6% | 3% | 0% | 86% | 9, 27, 27 | 3, 125, 125 |

Each cell below is the mean of the middle half of the calls, and then of the slowest 1%, in ms at the gateway. Stages of under 2 ms throughout are left out.

| | Bounded | Strong | Insert | Delete |
|---|--:|--:|--:|--:|
| **The whole call** | **33, 261** | **68, 217** | **50, 212** | **82, 235** |
| Receiving it, and the gateway's queue | 2, 42 | 2, 24 | 0, 1 | 0, 1 |
| Query nodes | 27, 101 | 31, 61 | | |
| of which the last one's work | 0.4, 0.6 | 0.4, 0.5 | | |
| its queue | 5, 17 | 6, 8 | | |
| the way there and back | 15, 55 | 17, 33 | | |
| Waiting further for a snapshot | 0, 96 | 32, 123 | | |
| The read replica | 3, 19 | 2, 7 | | |
| Held in the gateway | | | 3, 9 | 3, 3 |
| Commit | | | 45, 189 | 42, 104 |
| Waiting for the other read replicas | | | | 36, 121 |
| The reply, and the rest | 1, 3 | 1, 2 | 1, 13 | 1, 6 |

**Calls mostly waited.** No link was near its limit, every role had over a quarter of its cores idle, and the search itself was about 1% of a read.
The quickest tenth of the inserts still took 26 ms on every gateway. Every gateway reported full pressure, so its pauses for batching were at their longest.

### Why the last were last

| Machine | Held up | Why | Evidence |
|---|---|---|---|
| One leader of six | 73% of slow inserts, 65% of slow deletes, 52% of slow strong reads | A slower machine | Its host took half of its cores. A sync took 11.6 ms, against 0.9 on a quiet one. It kept its lead |
| A second leader | 14%, 13%, 9% | The same | Its host took 36% |
| Four query nodes of 24 | 26% of slow bounded and session reads | More work | They alone had 9 GB of disk or less free, and reloaded one region after another to shed float32 vectors. Applying deltas took them 0.7 to 0.9 s a second, against 0.17 |
| One query node | 10% of those | A slower machine | Its host took 42%. It was the last so often although it got a third of the median's reads |
| One query node | 9% of those | More work | It had 11,500 reads a second, against a median of 7,200 |

### Stolen time over the next nine minutes

That trial went on, with six faults. In a calm stretch of 160 s the typical bounded read took 23 ms and the strong one 40, and their slowest 1% took 190 and 222.
Here are the 36 intervals of ten seconds in which no call was refused, by thirds. The figures are medians, and the times are the clients'.

| The most that a stream machine lost to its host | 23% | 43% | 55% |
|---|--:|--:|--:|
| Strong p99, ms | 132 | 168 | 257 |
| Insert p99 | 107 | 148 | 289 |

The correlation is 0.8 for both. The bounded p99 follows the worst gateway instead, at 0.64. Some query machine lost over 28% in every interval.

Machines lose their cores independently: the median correlation between two is zero. A machine's loss correlates with its own at about 0.5 after ten seconds, and hardly at all after a minute.
So steering by the last second or two should pay. **It would not be enough, since the best third missed too.** The cluster must also take fewer steps in sequence, and pause less at each.

By the end, 14 of the 24 query nodes lacked room for their float32 vectors.

## After two rounds of changes

Each round had many changes, which have their own entries, so this table cannot say what any gave by itself. The cluster and the hosts' load changed too.
**The last column is flattered:** it has more cores, and a pause had let compaction run ahead, so it rewrote 6,000 rows a second in place of 85,000.

| | The first build | The second | The third |
|---|--:|--:|--:|
| Cores; about how many rows; seconds measured | 192; 265M; 160 | 192; 280M; 30 | 248; 317M; 21 |
| Bounded: the middle half, the slowest 1%, in ms at the gateway | 23, 190 | 15, 96 | 13, 63 |
| of which the way to the query nodes and back | 13, 55 | 10, 37 | 9, 24 |
| their queues | 3, 33 | 1, 8 | 1, 15 |
| rounds that a backup won | 1, 11 | 0, 6 | 0, 18 |
| waiting for a lease | 0, 32 | 0, 4 | 0, 0 |
| the read replica | 1, 29 | 0, 24 | 0, 1 |
| Strong | 40, 222 | 25, 100 | 20, 67 |
| of which waiting further for a snapshot | 14, 135 | 10, 56 | 7, 12 |
| Insert | 28, 184 | 22, 98 | 19, 52 |
| Delete | 50, 227 | 35, 119 | 32, 78 |
| Cores computing | 66 | 70 | 71 |
| In kernels and tunnels | 22 | 29 | 40 |

Clients' medians were 4 to 8 ms longer. That is their own round trip, the gateway's pause before it reads, and their machines' stolen time.

Typical calls are now about three times their limits. The way to the query nodes and back is most of a read, and the query nodes set the tail of both kinds.
Those most waited for are no longer the stolen ones, but the busy ones that take over their reads. **The latency was bought with packets:** kernels and tunnels now take over a third of the busy cores.

## Ten minutes with faults

The third build then ran for ten minutes on 248 cores, with steady compaction, seven faults and the checker of promises. **It missed:** clients saw a p99 of 159 ms for strong reads, 88 for session reads, 231 for inserts and 188 for deletes. Bounded reads met their limit, at 70, and no call failed.

| Role | Cores | Computing | Kernel and tunnel | Stolen | On disk | Idle | Busy or stolen, % | Sending, MB/s |
|---|--:|--:|--:|--:|--:|--:|---|---|
| Gateway | 80 | 35% | 16% | 11% | 0% | 38% | 62, 64, 69 | 22, 24, 24 |
| Query | 128 | 33% | 14% | 12% | 0% | 41% | 59, 69, 73 | 3, 6, 8 |
| Stream | 24 | 24% | 29% | 9% | 9% | 30% | 62, 64, 64 | 71, 116, 116 |
| Index | 16 | 16% | 9% | 5% | 0% | 69% | 28, 35, 35 | 30, 69, 69 |

| The middle half, and the slowest 1%, in ms at the gateway | Bounded | Strong | Insert | Delete |
|---|--:|--:|--:|--:|
| **The whole call** | **14, 96** | **27, 379** | **25, 695** | **43, 489** |
| Query nodes | 13, 58 | 14, 24 | | |
| The read replica | 0, 29 | 0, 5 | | |
| Waiting further for a snapshot | 0, 1 | 13, 342 | | |
| Held in the gateway, and commit | | | 25, 690 | 23, 304 |
| Waiting for the other read replicas | | | | 19, 175 |

The six stream machines held up three quarters of the slow calls, and none of them stands out. The slowest calls came in three stalls of one or two seconds.

| Stall | What the logs show |
|---|---|
| After 5% loss had ended | A leader lost 72% of its time to its host, and took 1.7 s to hand over, to a machine that was losing 52%. The node that had come back took in no more than usual |
| After a leader that was cut off came back | It caught up at over 100 MB/s from machines that already led two or three shards each. One shard changed its leader three times in two seconds |
| After a machine restarted | Two shards changed their members at that moment |

The typical commit had also risen from 14 ms to 19 or more as the window began. The stream machines were no busier, and they sent fewer messages, so their rounds had grown longer.
Their pressure, which sets the pause between rounds, had gone from under 0.5 to mostly over 0.6, often with one value on several machines at once. A leader takes the highest pressure of all the nodes that it sends to, so we suspect one gateway on a busy host. That was inferred, and not tested.

## Thirty minutes with faults

This is [the judged window](full-load-on-stolen-hosts.md#two-windows) of f45bd0b0, on 284 cores. One stream machine was destroyed with its records, and the three meta machines were not collected. The store's figures are of its 24 data machines.

| Role | Cores | Computing | Kernel and tunnel | Stolen | On disk | Idle | Busy or stolen, % | Sending, MB/s |
|---|--:|--:|--:|--:|--:|--:|---|---|
| Gateway | 80 | 45% | 16% | 9% | 0% | 31% | 69, 71, 73 | 25, 27, 29 |
| Query | 128 | 37% | 14% | 11% | 0% | 38% | 61, 70, 77 | 5, 6, 7 |
| Stream | 48 | 16% | 17% | 15% | 10% | 41% | 49, 51, 51 | 74, 103, 103 |
| Index | 16 | 32% | 13% | 6% | 0% | 49% | 52, 59, 59 | 51, 76, 76 |
| Store | 72 | 10% | 21% | 8% | 0% | 61% | 38, 44, 47 | 55, 56, 56 |
| Load generator | 24 | 15% | 17% | 17% | 0% | 50% | 51, 56, 56 | 18, 18, 18 |

| The middle half, and the slowest 1%, in ms at the gateway | Bounded | Strong | Insert | Delete |
|---|--:|--:|--:|--:|
| **The whole call** | **17, 86** | **24, 155** | **21, 197** | **39, 195** |
| Its limit, as counted above | 5 | 7 | 7 | 10 |
| Query nodes | 15, 72 | 16, 36 | | |
| of which the way there and back | 11, 30 | 12, 17 | | |
| the last one's queue | 2, 20 | 2, 9 | | |
| rounds that a backup won | 0, 14 | 0, 5 | | |
| The read replica | 0, 8 | 0, 4 | | |
| Waiting further for a snapshot | 0, 1 | 6, 111 | | |
| Held in the gateway, and commit | | | 20, 194 | 20, 115 |
| Waiting for the other read replicas | | | | 18, 63 |

**Typical calls are three to four times their limits, and they mostly wait.** The stream machines held up at least 60% of the slow calls, in [spells when both followers of a shard were on stolen hosts](../log/stolen-followers.md).
The three query nodes that were waited for most held up 15%. Two were slower machines, which lost 18 and 26% of their cores. The third had been restarted empty, and had more work.
