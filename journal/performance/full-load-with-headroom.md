# The full load, with room for a fault

**214 cores held the full rates for 30 minutes through eight faults, and no answer was wrong, but the run did not pass.** The strong p99 was 200 ms, only bounded queries met their limit, and compaction fell behind in the last third.
One call in 11,000 failed.

## The question

[The last attempt](steady-full-load.md) failed on 172 cores. Its gateways and query machines were 70% busy with their tunnels, and each of three leaders sent a third of what a machine can.
Do 300M rows take the full rates for 30 minutes, through the same eight faults and with steady compaction, once no machine is over half busy and the feeds are spread over six leaders? If not, what binds?

One machine of 32 cores cannot say. The rows need 150 GB of memory and the rates about 65 busy cores, and loopback has no limit on bandwidth.

## The layout

This is the smallest that we expect to pass, worked out from the last attempt's reports.

| Role | Machines × cores | Busy cores last time | Why |
|---|---|--:|---|
| Stream, three with meta | 6 × 5 | 5 | With six shards a lead sends 60 MB/s, so a machine can take over two more |
| Gateway, with its own read replica | 9 × 8 | 28 | A bounded search then needs no stream node, and six of the eight faults strike one |
| Query | 16 × 6 | 34 | Fewer would not have the disk: 380M rows take 17 GB on each of 15 |
| Index | 3 × 6 | 4.5 | A late seal makes every search dearer |

The load needs only the stream nodes, three gateways and twelve query machines, which also index meanwhile. The store and the load generators are extra.

We ran it with four index machines of four cores, so on 214 cores. They were virtual AMD EPYC machines with AVX-512, 4 GiB a core and 25 GB of disk, whose speeds differed by a factor of two.
Their network is a tunnel that took about one core of each. The store was SeaweedFS on 55 more cores. Every figure is from one run, with seed 3257619660. The reports are in [full-load-with-headroom/](full-load-with-headroom).

## The load

270M rows took 27 minutes, and compaction and checkpoints 8 more. **We had expected six shards to double the rate, and were wrong:** the store was the limit, and not the leaders.

| The store | Rows a second | A GET of a missing object |
|---|--:|--:|
| 24 machines of one core, each serving S3 too, and 80% busy | 110,000 to 180,000, in a young collection | 230 ms |
| S3 served by seven more, of four cores | 200,000 to 300,000 | 30 to 130 ms |

The store then gave out near 5,300 requests a second, with its one directory server 70% busy. The load's tail of 990 deltas took about 60 checkpoint jobs of 100 s each.
The build was from before [bug 347](../bugs/bug-347-a-stream-nodes-fault-overloads-the-others.md) was fixed, and one machine ended with three leads. Two warm restarts of every node took 73 and 63 s.

## A trial at the full rates

[Eight minutes](full-load-with-headroom/trial.txt) on cb473c71 failed no call until we killed every node to change the build. [The read replicas' stalls](replica-at-full-size.md) were gone, and the bounded p99 was usually 35 to 50 ms.
But about half of the intervals had a strong p99 of 100 to 255 ms, with inserts and deletes slow at the same moments.

| Suspect | Evidence |
|---|---|
| Syncs | 4 of 660,000 took over 64 ms. Not the cause |
| Pauses of a machine or the network | Probes on all six stream nodes saw none of 40 ms, in 35 s that had a stall. Not the cause |
| **Raft snapshots** | An execution trace of that stall had one node's three shards encoding snapshots on their loops, for about 50 ms each. One holds some 190,000 retry IDs, and its buffer grew by appends |
| Garbage collection | Stream nodes collected every two seconds, marking for up to 190 ms. The stall began within one |
| **The hosts** | Whenever a host took over half a core from one leader, the strong median rose from 21 ms to 35 or 40 |

Sizing the buffer took `BenchmarkSnapshotAtFullLoad` from 15.7, 18.4 and 20.0 ms to 4.7, 6.5 and 7.5, and from 33 MB to 7. Stream nodes also got a gateway's room for garbage.
Both went into the run together, and **it does not show that either helped**: stalls of 150 to 300 ms still came about once a minute. We did not trace those, since the window was being measured.

## The 30 minutes

[The run](full-load-with-headroom/30-minutes.txt) had one build throughout: fc8d502d with those two changes. The collection grew from about 295M rows to 365M.

| ms | Median | p99 | Limit | p99 in the 24 intervals of 180 that met every limit |
|---|--:|--:|--:|--:|
| Strong | 36 | **200** | 80 | 72 |
| Session | 18 | **99** | 80 | 57 |
| Bounded | 18 | 78 | 80 | 57 |
| Insert | 29 | **234** | 150 | 54 |
| Delete | 43 | **202** | 150 | 78 |

Recall was 0.980, all 685,056 just-written rows were found, and 99,573 keys read back correctly. 79 cores were busy, which is 3.17 ms a query.
[The checker](full-load-with-headroom/30-minutes-check.txt), on a small collection of its own, found no broken promise in 2,251,570 calls, and took over nine minutes to judge them. It does not judge recovery times.
Apart from the killed gateway, its longest stall was 1.1 s, and 30 of its bounded queries failed.

Each leader was looked up just before its fault. Four faults came two minutes later than planned, because we were reading logs.

| Minute | Event | Worst interval's p99.9 in ms: strong, delete | Failed calls |
|--:|---|---|--:|
| 1 | **No fault: seals fell behind, and inserts were slowed** | 2,447, 2,241 | 5,070 |
| 2 | A leader and the coordinator paused for 10 s | 598, 659; then 1,108, 1,197 as it was given a lead again | 0 |
| 3 | A gateway killed, and restarted after 30 s | 168, 197 | 0 |
| 5 | We drained a stream node whose host was busy, and undid that two minutes later | 182, 164 | 0 |
| 6 | 100 ms of delay on a leader, for 20 s | 578, 588 | 0 |
| 6½ | **Leads moved back to it, while seals were behind again** | 1,044, 877 | 42 |
| 7 | 5% loss on a leader and the coordinator, for 20 s | 383, 370 | 0 |
| 8 | A leader cut off for 10 s | 530, 636 | 0 |
| 8½ | A query node killed, and restarted empty a minute later | 316, 334. The bounded p99 was mostly over 80 for three minutes | 0 |
| 10 | The power cut for 20 s on a leader and the coordinator | 647, 751; then 1,206, 1,172 after it returned | 0 |
| 16 | A leader and meta node destroyed, and replaced 94 s later | 577, 762 | 0 |

The last attempt failed 8.7M calls in 17 minutes with the same faults. It had another layout, so the gain cannot be divided between that and the fixes.

**Compaction was not steady.** It rewrote 1.12, 1.27 and 1.44 rows for each inserted, by thirds. The debt averaged 14,000 rows in the first third and 11M in the last, and was 29M two minutes after the window.
By then the planner often had its limit of 32 compactions in flight. Each waited for a seal that was not late, so only about 1.2 a second were committed, while the index nodes were a quarter busy.

## Real traffic

Only 80 s of the five minutes fitted, at the full rates and on 368M rows. No answer was wrong, and recall was not sampled.

| Traffic | p99 ms: strong, bounded, delete | Failed calls |
|---|---|--:|
| [No retry IDs, edits of 1,000 rows a second, and 69 bans](full-load-with-headroom/real-traffic.txt) | 2,282, 2,302, 2,086 | 17% of inserts, 37% of edits, 0.3% of queries |
| [Beside that, the marketplace's filters](full-load-with-headroom/real-traffic-filters.txt), at 500 a second on 1M rows | 356, 277, 380 | 105 |

[Bug 349](../bugs/bug-349-mixed-traffic-stops-inserts.md) did not seem to recur, since no stream node averaged over 1.7 cores. A gateway refused calls from the eleventh second, and inserts failed from about the thirtieth, when seals had fallen behind.
We infer that they were being slowed. This traffic began after a pause of two minutes, with 5 s of warm-up and that debt.

## What binds

1. **The slowest of six leaders.** A strong query waits for every shard, so six shards doubled its exposure to a busy host. The rule for slow leaders allows a busy one 30 ms, and so never fired for these.
   A check of each host before the load (`check-host.py`) predicted nothing: all passed, and stolen time then came and went within minutes. Replacing two stream machines did not help for long.
2. **Seals have little to spare on this store.** The frontier was usually 7 to 15 s old. Samples of the seal jobs' stacks found them mostly waiting for the store, and a batch that committed compactions took 4 to 11 s to index, against 2 to 8.
   At least once the backlog passed the limit at which inserts are slowed. Strong queries and deletes then also waited for up to 2.4 s, which slowing inserts should never cause. The slow-query log puts the wait in choosing the snapshot. **We do not know why.**
3. **Each move of a lead costs about as much as a fault,** 0.3 to 1.2 s. A machine that returns gets replicas and a lead back in several moves, so one fault is paid for about three times.
4. **A query costs 3 ms.** 96 cores would need about 1.4.

We had thought that [bug 356](../bugs/bug-356-compaction-debt-rises.md) explained the last attempt's rising debt. It was at most part of the cause.

**The rewrite rate that we demanded is probably wrong for this workload.** 2.0 is from a soak, which deletes as much as it inserts. Here the collection grows, and a region is due once it has gained 0.9 of its rows and lost a quarter of that.
That gives 0.75 / ln 1.675 = 1.45 rows for each inserted. We worked that out before the run, and left the limit as it was.

## The wide rows

The question is whether 30M rows of 768 dimensions take half the full rates on 96 cores, through the loss of one zone of three, and what each role then costs. Their two copies need 120 GB of disk and their feeds 550 MB/s, which one machine cannot show.

**They do not. The cluster answered two thirds of that rate with every zone up.** No answer was wrong.

Each zone had a gateway of eight cores, two stream machines of three, and six machines of three that both searched and indexed. The build was the same, the seed 2838214811, and the store had 78 cores.
The rows were synthetic, with the spectrum of text embeddings. With six shards, 28M loaded in 14 minutes. Three minutes at 6,000 queries a second added the rest. Those were not a timed run, but they missed the p99, and so we chose the windows below.

| Offered | Seconds | Queries/s answered | p99 ms: strong, bounded, delete | Failed calls | CPU ms a query |
|---|--:|--:|---|--:|--:|
| [12,500, half the full rates](full-load-with-headroom/wide-half-rates.txt) | 40 | 8,142 | failed, failed, 175 | 35% of queries and 21% of inserts | 6.1 |
| [3,000](full-load-with-headroom/wide-zone-lost.txt), over the whole window | 420 | 2,971 | 1,107, 1,139, 65 | 11,781 | 8.6 |
| Of that, with every zone: the intervals within the limits | 160 | 2,996 | 64, 64, 32 | 0 | |
| And those over them | 20 | 2,999 | 96, 104, 32 | 0 | |
| After one zone's nine processes were killed, the coordinator among them | 240 | 2,952 | failed, failed, 82 | 11,781 | |

The loss itself stalled strong queries for 0.6 s and deletes for 1.2 s, and no write failed. Searches were refused during the next 100 s, while twelve machines both answered them and copied the lost regions.
All but 21 of 684 regions had two copies again after 160 s. Recall was 0.991, and 19,982 keys read back correctly. Compaction rewrote 1.51, 1.30 and 1.40 rows for each inserted, with no debt. The checker did not run.

**A search probed 1,200 to 1,550 cells, twice as many as among ten times as many narrow rows, for a recall four points over the target.** That is where we would look first. We did not profile it.

## Not run

- **600 machines.** The calm p99 had not held, and the budget could not cover both: about 320 core-hours, with 140 left.
- **Fewer cores.** This layout had no room to give up.

## What to try next

1. Stream nodes on hosts of their own, and three or four shards. That would tell the hosts' share of the tail from ours.
2. Make snapshots off the shard's loop, and trace the remaining stalls.
3. Find why slowed inserts delay strong queries. Holding seals back on one machine may show it.
4. Scale the limit on compactions in flight with the time that a seal takes, and judge a seal late against this store's usual pace.
5. Find what a handover waits for.
