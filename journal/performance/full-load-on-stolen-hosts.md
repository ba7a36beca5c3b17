# The full load, on hosts that steal time

**The full load missed again, by less.** On 284 cores, with 394M to 458M rows and compaction at 2.8 rows for each inserted, session and bounded reads and deletes met their limits for 30 minutes through the eight faults.
Strong reads had a p99 of 108 ms, against a limit of 80. 2.8% of the inserts were refused, because we had given the logs disks that were too small. No answer was wrong. **128 cores were not tried, since 132 were busy.**

[The plan](plan-for-the-full-load.md) has the question and the first layout. We borrowed the machines although the rig had not yet passed, and kept one collection for two hours while the build changed under it.
Every figure is of one run, with seed 2765196877. The reports are in [full-load-on-stolen-hosts/](full-load-on-stolen-hosts), and [where the time goes](where-the-time-goes.md) has the tables by stage. It cost about 800 core-hours.

## The machines

They were virtual AMD EPYC machines whose network is a tunnel on their own cores. Opening a connection took 2 to 4 ms between healthy ones under load, and 6 to 8 to one on a busy host.
**Nearly every machine lost 20 to 50% of its cores to its host at some time, for 10 to 60 s, and a few lost 75%.** So did the load generators. We replaced one stream machine that had been among the worst, which did not help for long.
The guest kernel also packs threads onto few processors, so about one core's worth of threads waited on machines with two idle. We left its settings alone.

## The trials

Each row has many changes, so it cannot say what one gave by itself. The figures are the range of most ten-second intervals with no fault, in ms.

| Build | Cores: stream, gateway, query, index, meta | Rows | Rewritten for each inserted | Bounded: p50, p99 | Strong |
|---|---|--:|--:|---|---|
| 59438a2b | 24, 56, 96, 16 | 265M | 0 to 1.4 | 25 to 35, 100 to 200 | 42 to 80, 110 to 270 |
| 1eeacf50 | The same | 280M | 1.4 | 18 to 29, 60 to 105 | 27 to 39, 60 to 150 |
| 28f81e41 | 24, 80, 128, 16 | 317M | 0.1 | 14 to 20, 45 to 75 | 21 to 30, 50 to 80 |
| The same, beside the checker | The same | 330M | 1.5 | 15 to 24, 40 to 75 | 25 to 40, 60 to 105 |
| The same, with newer stream nodes on eight cores | 48, 80, 128, 16, 12 | 360M | About 3 | 16 to 23, 45 to 70 | 22 to 29, 55 to 80 |

- **The first build was worse than the last run's.** Batching that had paid on one machine doubled the median here, since every gateway reported full pressure.
- **Killing one query node of 24 refused 45% of the searches for 40 s** in that build. Three neighbours took its share, and the gateways' limit on delay then throttled every search.
  With [that limit narrowed](../bugs/bug-1720-slow-nodes-were-taken-for-an-overload.md), steering by price and 32 nodes, such a kill refused 740 searches once and none in two windows.
- **A pause in the writes flatters the next minutes.** Compaction rushes, and then rests. We nearly began a window at a rate of 0.1.
- Pacing a leader by its own pressure alone gave no gain that we could see: the inserts' median was 22 to 25 ms before, and 23 to 26 after, in two minutes each.

## Two windows

The benchmark sends each call to the best of five gateways by latency, so its figures suppose such a balancer. We stopped the first window after ten minutes and seven faults, since it had already missed.

| p50 and p99, ms | Limit | [10 minutes](full-load-on-stolen-hosts/10-minutes.txt): 28f81e41, 248 cores | [30 minutes](full-load-on-stolen-hosts/30-minutes.txt): f45bd0b0, 284 cores | [The last run](full-load-with-headroom.md), 214 cores |
|---|--:|---|---|---|
| Strong | 80 | 33, **159** | 30, **108** | 36, **200** |
| Session | 80 | 19, **88** | 23, 78 | 18, **99** |
| Bounded | 80 | 19, 70 | 23, 73 | 18, 78 |
| Inserts | 150 | 31, **231** | 28, **failed** | 29, **234** |
| Deletes | 150 | 48, **188** | 44, 135 | 43, **202** |
| Failed calls | | 0 | 299,991 inserts | 5,112 |
| Live rows, mean | | 340M | 427M | 330M |
| Rewritten for each inserted, by thirds | | 1.49, 1.50, 0.90 | 3.55, 2.00, 2.73 | 1.12, 1.27, 1.44 |
| Debt, first and last third | | 7,000 and 67,000 | 16M and 0.9M | 14,000 and 11M |
| Recall | 0.95 | 0.983 | 0.980 | 0.980 |
| Processor time a query, ms | | 3.06 | 3.79 | 3.17 |

[The checker](full-load-on-stolen-hosts/10-minutes-check.txt) found no broken promise in the first window's 1.6M calls, or in [the second's](full-load-on-stolen-hosts/30-minutes-check.txt) 4.5M, which took 32 minutes to judge.
It does not judge recovery times. Apart from the killed gateway, its longest stall was 1.6 s, of inserts at one gateway a minute after the last fault.

In the 30 minutes, these were the worst intervals of each fault. The coordinator had a machine of its own by then, so the power was cut on two at once.

| Minute | Fault | Strong p99, ms | Bounded |
|--:|---|--:|--:|
| 2 | A leader of two shards paused for 10 s | 112 | 76 |
| 3 | A gateway killed, and restarted after 30 s | 69 | 65 |
| 4 | 100 ms of delay on a leader, for 20 s | 162 | 71 |
| 5 | 5% loss on a leader of two, for 20 s | 95 | 90 |
| 6 | A leader cut off for 10 s | 161 | 63 |
| 6½ | A query node killed, and restarted empty a minute later | 142 | 141 |
| 10 | The power cut for 20 s on a leader and on the coordinator | 366 | 79 |
| 16 | A leader's machine destroyed, and replaced 83 s later | 514 | 85 |

The 92 intervals that met every limit had a strong p99 of 69 ms, so there was little room for the rest.

## Real traffic

Five minutes followed at 470M rows, with no retry IDs, edits of 1,000 rows a second, 77 bans, and the marketplace's filters on a second collection. The logs had been moved to larger disks just before.
**It missed,** with no wrong answer. [The large collection](full-load-on-stolen-hosts/real-traffic.txt) had a strong p99 of 349 ms, and most intervals about 90. [The filtered searches](full-load-on-stolen-hosts/real-traffic-filters.txt) had 136.

- No insert or delete failed, where 17% of the inserts had last time. Without retry IDs their median doubled, to 64 ms.
- 0.2% of the searches were refused within 30 s, by query nodes whose queues were full. We did not find why.
- 96 edits of 29,942 were stopped as a proxy's copies. The benchmark probably sent the same edit twice in one millisecond, which [bug 807's cure](../bugs/bug-807-proxy-resends-a-write.md) cannot tell apart.

## Past the limit

We offered 32,000 queries a second for 40 s, at about 480M rows. The cluster answered 21,000 to 25,000, and clients waited for up to 20 s. The gateways were 80% busy or stolen, and their slowest 1% spent a second before they had read the call.
**So an overload of the gateways still makes calls wait, where it should refuse them at once.** The first 20 s after several other starts of the traffic looked the same. We took no profile.

## What stands in the way

| Obstacle | The measurement | What to try |
|---|---|---|
| [Both followers of a shard on stolen hosts](../log/stolen-followers.md) | It held in each of five slow spells of strong reads, and for 16% of the time | Stream machines with cores of their own. Or two fixed triples, which halve it in a replay. Five replicas lost on the rig, and the standard has three |
| Log disks of 8 GB | [The record of last writes](../../docs/capacity.md#the-record-of-last-writes) took about 1.8 GB for each replica. Five machines could not hold six's | 25 GB. And that record can be read again from the store, so it should give way before inserts do |
| [Waves of compaction](../handoff/waves-of-compaction.md) | 1.42 for half an hour, and then 3.5. The long-run rate is probably 2.2 to 2.5, so the window's test of 1.45 asks for the wrong thing | A credit for evicted rows, which is built but not merged, and a window that requires the true rate |
| Cells probed | About 750 at 280M rows, and 1,400 at 460M, while the calibrator's caution rose from 1.0 to 1.4 and recall stayed at 0.98 | Find whether the waves or the size caused it. Gateways' and query nodes' time follows it |
| Packets | Kernels and tunnels took 38 of the 132 busy cores. A query visited 8.8 of 32 nodes | Fewer and larger query machines, with larger disks |

**Our own mistakes.** Ageing between the trials grew the collection by a third beyond the size that was asked for, and into the wave. A new load takes 20 minutes, and would have made the second window easier.
We restarted every query node under traffic just before it, which the planner took for a bulk load. And the plan had foreseen 5 GB on each log disk, but not for a run of this length.
