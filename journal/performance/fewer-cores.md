# The full load on fewer cores

The aim was 300 million rows at the full rates on 96 cores, for 30 minutes, through eight faults and with compaction at its long-run rate. **No run passed.**
We tried three layouts. Each answered the full rates and gave no wrong answer, and each missed the strong p99 even in its quiet stretches. So the run
on 177 cores in [the full load](full-load.md) is still the only one that has passed, and nothing was tried below 96 cores.

The machines were virtual ones of 8 cores and 32 GB, on shared hosts. Their network is a tunnel that takes about 1.2 of each machine's cores, with a round trip of 2 ms. The object
store was SeaweedFS on 25 further machines. Every figure is from one run, and the raw summaries are in [full-load/](full-load).

| Layout | Rows | Queries/s | Rows rewritten for each inserted | CPU ms a query | p99 ms: strong, bounded, delete |
|---|---|---|---|---|---|
| [Every role on 12 machines](full-load/shared-60M-rows.txt), 407823f, before any of the changes below | 60M | 12,000 | 0 | 2.96 | 57, 34, 104 |
| | | 18,000 | 0.6 | 2.69 | 162, 75, 202 |
| | | 25,000 | 0.7 | 2.58 | 582, 604, 505 |
| [Every role on 12 machines](full-load/shared-96-cores.txt), 08479cb | 300M | 16,000 | 0 | 2.12 | 58, 31, 80 |
| | | 25,000 | 0 | **1.79** | **111**, 47, 140 |
| [The same for 280 s](full-load/shared-96-cores-trials.txt), while we changed settings | 311M | 25,000 | 1.3 | 2.04 | 274, 129, 295 |
| [Every role on 16 machines](full-load/shared-128-cores.txt), 9aac4e7 | 320M | 25,000 | 0.06 | 2.07 | 116, 51, 144 |
| [6 gateways and 10 query machines](full-load/fourth-30-minutes.txt), c8448bd, 30 minutes and eight faults | 360M | 25,000 | 2.3 | 2.24 | 506, 411, 344 |

## What each change gained

The changes were measured one at a time on small collections, and only together at full size. Together they took a query at 25,000 a second from 2.58 ms among 60M rows to 1.79 ms among 300M.

| Change | Gain by itself | What it let us delete |
|---|---|---|
| [No float32 on query nodes](../handoff/vectors-on-disk.md) | 156 B of disk for each copy of a row, without which twelve machines could not hold the rows. No change in CPU | Nothing; it added the reads from the store |
| [A leaner scan](../search/leaner-scan.md) | A quarter of a query node's search, which is about 8% of all CPU | The sort of cells, and a rotation for each region |
| [Fewer cells](../search/fewer-cells.md) | 22% of the cells, and about 7% of all CPU | A second set of cells, a second merge, and a second queue of samples |
| [Batched calls and cheaper sockets](../cluster/batching.md) | 3 to 4% of all CPU under load, for 1.5 to 5 ms of median latency | Each connection's own adaptive delay |
| [Cheaper compaction](../handoff/cheaper-compaction.md) | A fifth of the index nodes' CPU | See that entry |
| [Growing rows without pointers](../log/growing-layout.md) | A third of the time to index a change; not timed end to end | Two maps, and trimming in steps |
| [Priorities](../cluster/priorities.md) and [one owner for admission](../cluster/admission.md) | Strong p99 from about 110 to 80 ms on three small shared machines; nothing under `tidewater up` | The gate, two semaphores and the query classes |
| [No stalls in seals and trims](../log/log-stalls.md) | Strong p99 from about 135 to 24 ms at 768 dimensions | The query nodes' own writeback |
| [Exact search by bounds](../search/exact-search.md), and [queries that stop early](../search/queries-with-a-limit.md) | 2.7 s to 0.7 s, and 4.8 s to 0.16 s, at 10M rows | The scan of every original |

## Loading

The load took 20 minutes, and compaction 8 more. With a gateway on all twelve machines it ran at 200,000 rows a second, and we took the limit to be the leaders, which send every row thirteen times.
Leaving only three gateways gained nothing, because those three machines then did all the tagging and were slow to load each delta. With the three gateways on machines of their own it ran at 290,000, stalls included.
So the load did not run on 96 cores throughout, and two restarts are part of its time.

## What we found

**A monitor's call cost 3.5 s of processor time.** The benchmark describes the index every ten seconds, and that counted the rows exactly, by having every query node look up every unsealed key.
It was 2.7% of the profile, in bursts. A busy collection's description now gives an estimate.

**Four more machines did not help.** We expected 16 machines to pass where 12 had missed. The processes then used 52 cores instead of 45, each machine was still about two thirds busy, and the p99 did not move.
Each added machine is one more gateway that mirrors every write, and one more stream of 8 MB/s from each leader. Probes showed a round trip of 2 ms, and 6 at the 98th percentile, between ordinary machines,
but 3 and 11 to a leader. On the 12 machines, one path from a leader to a follower that was also a gateway stayed above 100 ms for seconds at a time. We infer that the bytes of the feed set the tail, but did not prove it.
A leader does not wait for its own sync, so its disk is an unlikely cause. Nor were whole cores being paused: for 40 s on the 12 machines, a probe on every core saw no gap of 20 ms.

**A strong search lost its early answer whenever a view was published.** It searches the sealed side while it waits for its barrier, and began again if there was a newer view by then. With a view
every 1.2 s that is 3% of them, and so it set the p99. It now answers from the view that it used. The strong p99 had been about 30 ms above the inserts', and was about 15 above afterwards, though in another layout.

**Moves had become very slow.** Without float32, a borrowed region's vectors came from the store in 5,000 requests or more, and four new machines gained 46 regions in a minute, out of 2,446. Tests with a folder for a store
had hidden that. Large batches from the store (9aac4e7) remade a lost machine's 1,450 copies in about two minutes under load, and the 30-minute run used them. [Lending encoded rows](../handoff/lending-encoded-rows.md) has since replaced them, and has not run at this size.

## What did not help

These were switched on the running cluster, for 30 to 60 s each. Those in the first row were applied one on top of another while compaction was starting, so only a large gain would have shown.

| Trial | Result |
|---|---|
| Weighing calls in flight 16 times as much; no pause in reading requests; commit rounds of 5 ms; calls flushed every 2 ms; no preference for the local node | None brought the strong p99 under 100 ms, and CPU rose from 47 to 55 cores |
| Query nodes report their queue wait, and gateways avoid those that wait (1dcc3db, since removed) | No change on 16 machines. It was meant for the 12, where scans took 0.16 ms on one machine and 0.41 on another, and was not run there |
| No extra Go processor for a job that has lost priority, which stops the world twice | No change |

## The 30 minutes

For the last layout we separated the roles again, to cut the feed by more than half. A young collection compacts too little, so we asked for a full compaction as the run began. **That was our mistake**: we expected it
to rewrite about 1.5 rows for each inserted, and it rewrote 4.7 for the first ten minutes, where a soak rewrites 3. It ended when the coordinator's power was cut. The other two thirds had 0.8 and 1.4.

| Minute | Fault |
|---|---|
| 2 | A leader's machine paused for 10 s |
| 3 | A gateway killed, and restarted after 30 s |
| 4 | 100 ms of delay on a leader's machine, for 20 s |
| 5 | 5% loss on a leader's machine, for 20 s |
| 6 | A leader's machine cut off for 10 s |
| 6 | A query machine's process killed, and restarted empty a minute later |
| 10 | The power cut for 20 s on the machine of a leader and the coordinator |
| 16 | A leader's machine destroyed, and replaced by an empty one a minute later |

Every query machine also held log replicas, so each of those faults struck both roles.

- **The first eleven minutes were overloaded, and about 230,000 of 58 million calls failed.** Sealing fell 10 to 18 s behind, so gateways held up to 2 million growing rows in place of 0.15 million. That made each search dearer, and
  the hosts were also taking 15 to 38% of three gateways' processors when we looked. The planner took its queue of seals for a bulk load, and ran over a hundred compactions at once. So compaction and a late seal can feed each other, which is a fault of the design that we have not mended.
- **One handover went to the slowest machine.** In the first minute a lead moved to the machine that the host was starving. It handed the lead back after 4.3 s, which is over promise 14's three, and 19,000 calls failed in that interval.
- **The last twelve minutes were close.** No call failed, and the strong p99 of the ten-second intervals was 66 to 124 ms, with a median of 82. The backlog was still about 450,000 rows, three times that of the first layout.
- **No answer was wrong.** Recall was 0.960, all 420,097 just-written rows were found, and 99,661 keys read back correctly. `tidewater check` ran beside the benchmark in three parts, on a small collection of its own.
  It found no broken promise in 1,076,545 calls that succeeded. It does not judge recovery times, and the first part did see bounded queries refused during the overload, and stalls of up to 1.33 s.
- **Exact searches** took 1.8 s at the median and 7.9 s at most, and all 30 agreed with brute force. **`query(limit=10)`** took 0.65 s at the median, but 29 s once, against a limit of 1 s. On 16 shared machines without faults the longest were 1.8 and 0.9 s.

## What to try next

1. Keep seals on time whatever compaction is doing, and never infer a bulk load from a queue that compaction caused.
2. Send gateways fewer bytes: short codes, or only the changed keys.
3. Cut compaction's requests to the store, which are about one for each delta since the region was last written, or 600 to 900 a job.
4. Make routing cheaper. With tagging it is over a third of a gateway at this size.
5. Let a query with a limit use every owner, and find why one took 29 s.

More shards would also spread the feed. Changing their number under load is built, in 31491cd. It was taken out again in c07718a, because only its author has read it and its cost on the ordinary path has not been timed well.
