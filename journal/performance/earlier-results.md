# Results up to ef1d3e8

This was the manual's page on performance, before the search path, compaction and the gateways were rebuilt. The manual now has only the figures of the present design.

Each section names the commits that it measured. All but [one](#what-the-correctness-fixes-cost) are from before the known bugs were fixed.

| Aim | Measured | |
|---|---|---|
| 300M rows at 25,000 queries/s for 30 minutes through faults, on 256 cores | 177 cores; strong p99 60 ms; delete p99 71; no call failed | [met](#the-full-load) in the third run, with light compaction; the first two missed |
| The same on 128 cores | The full rates for 30 minutes through eight faults and heavy compaction, at a strong p99 of 506 ms; 0.4% of calls failed | [missed](#on-96-and-128-cores) |
| The same on 96 cores | The full rates for 70 s, with no fault and no compaction, at a strong p99 of 111 ms | [missed](#on-96-and-128-cores) |
| The full rates on 600 machines, at a p99 of 80 ms | The full rates through three faults, at 126 ms strong and 80 bounded; no call failed | [missed](#more-machines) |
| The same on 1,000 | Not run | [missed](#more-machines) |
| 300M rows loaded and at full speed in 20 minutes | Loaded in 10, and at full speed within 15 | [met](#load-replace-restart) |
| 400 queries/s a core at 10M rows, and 3 times the first design | 893 and 937 in a steady state; an earlier build had 3.3 times, in short windows | 400 [met](#one-machine), in two rounds of three; 3 times in [one round of three](#ten-million-rows-in-earlier-builds), and the first design has had no steady-state run |
| 1,000 queries/s a core | 937 at best | [missed](#one-machine) |
| On one machine, 1.4 times the rate of 5685f9e at 10M rows | 1.16 and 1.10 times, and no pass in a third round | [missed](#one-machine) |
| At 1M × 768, 1.5 times for k = 10 and twice for k = 100 | At best 1.08 and 1.56 times, on noisy machines | [missed](#one-machine) |
| 10M rows loaded within 10 GB of memory and 15 GB of disk | 9.1 and 9.4 GB; 14.6 and 14.7 GB | [met](#loads-and-backfills), in two runs of two |
| Searches keep their p99 while a backfill doubles a collection | Kept at 3,500 queries/s on 6 cores; 2.8% refused at 5,000 | [partly met](#loads-and-backfills) |
| Filters, security, the console and backups slow it by 5% at most | 5 to 16% less CPU a query than before them | [met](#before-and-after) for CPU, with other changes mixed in; memory rose |
| CPU a query grows at most 2.5 times from 4M to 32M rows | 1.36 times | [met](#cost-against-size), in one run |
| The sealed search costs no more than Faiss's best | 217 µs against 255 | [met](#against-faiss-and-milvus), on a busy machine |
| 5 times Milvus | 713 against 113 a core, at 1M | [met](#against-faiss-and-milvus) |
| At most 220 bytes a row and copy on query nodes | 200 at 10M, 333 at 1M | [met from 4M rows](#memory-and-disk) |
| At most 10 bytes written to the store for each inserted | 6.0 to 7.5 | [met](#the-soak) |
| Flat over three replacements of the catalogue | within 9%, twice | [met](#the-soak) at 80ac686; earlier commits missed |
| Filtered recall of 0.95; half the unfiltered rate for unrelated filters down to 0.1%, and a third for related ones down to 1% | 0.952 or more; 8 filters of 13 reached the rate in all three runs, and 1 in none | recall met, [rate partly met](#filtered-search) |
| Recall of 0.95 with no tuning, on other data | 0.953 to 0.992 | [met](#recall-with-default-settings) |

Every run, the failed ones too, is in [runs.csv](earlier-results/runs.csv) or a report beside it. Unless stated, the
machine was a virtual one with 32 vCPUs of an AMD EPYC Milan (AVX2, no AVX-512) on a shared host, and
a core means a vCPU. All 13 processes of the cluster share 8 pinned cores, and the load generator has
others. Vectors have 128 dimensions, under L2. Apart from the three rounds at 10M, other clusters ran
at the same time on other cores and the same disk.

## The standard workload and its conditions

The figure is **queries a second per core, under churn**, counting every core given to any role,
while all of this holds. `tidewater bench` checks it.

- Load is open loop, timed from when a call was due. A failure counts as slower than any limit.
- Each query brings 2.4 inserted rows and 0.6 deleted, in calls of about 10 rows.
- The log has three replicas with fsync, and sealed rows have two serving copies.
- A query has one vector and k = 10. 20% are Strong, 20% Session and 60% Bounded.
- Each level has a p99 of 80 ms or less, and writes 150 ms or less.
- Recall@10 against the live rows is 0.95 or more with default settings, and no
  [promise](../../docs/guarantees.md) is broken.
- Queries and IDs are Zipf-popular, and categories drift. The data is
  [at least as hard as SIFT](benchmark.md).
- Backlog, compaction debt, segments and memory a row are flat, and compaction rewrites at least one row for each inserted.
  With `--rewrite-rate R`, every third of the window must be within a fifth of R, which a long run of the same workload gives.

## The full load

Virtual machines (4 GiB a core) on shared hosts, whose network is a tunnel that uses their own cores, took 25,000 queries a second
for 30 minutes through faults. **The third run passed**, with c25bf73 on every node and a new collection of four shards. Two earlier
ones missed. [The journal](full-load.md) tells what each showed.

| | [**Third**](full-load/third-30-minutes.txt), c25bf73 | [Second](full-load/second-30-minutes.txt), 97b7d98 | [First](full-load/first-30-minutes.txt), 189c5fc |
|---|---|---|---|
| Outcome | **Passed** | Missed | Missed |
| Live rows, over the 30 minutes | 304 to 374M | 376 to 446M | 304 to 375M |
| Cores, and queries/s for each | 177, **141** | 185, 135 | 179, 140 |
| Strong: p50, p99, p99.9, ms | 21, 60, 279 | 20, 68, failed | 23, 88 (missed), 399 |
| Session | 7, 30, 153 | 7, 37, failed | 7, 39, 223 |
| Bounded | 6, 19, 40 | 6, 28, failed | 6, 20, 40 |
| Inserts | 20, 52, 313 | 19, 55, failed | 22, 79, 456 |
| Deletes | 27, 71, 321 | 26, 434 (missed), failed | 30, 192 (missed), 957 |
| Calls that failed, of 58 million | 0 | 78,380 | 870 |
| Recall@10 | 0.960 | 0.958 | 0.958 |
| Regions rewritten | 364 | 4,130 | 503 |
| Processor time a query, with its writes | 1.75 ms | 2.32 ms | 2.05 ms |
| Query nodes visited | 3.8 of 28 | 4.4 of 28 | 3.8 of 26 |
| Memory a live row, all roles | 430 B | 444 B | 434 B |
| Promises, by the benchmark and [the checker](../../docs/guarantees.md#on-real-machines) | All held | All held | All held |

Read the pass with three cautions.

- **Compaction was light**, since the collection was young. The wave of splits began just after the window. The second run met
  that wave, and no long run of the later code has.
- **The margin shrank.** The strong p99 was 49, 54 and 72 ms in the three thirds, against a limit of 80.
- **We cannot apportion the gain.** [Several parts of the code](full-load.md#9-the-third-30-minutes-passed) changed at
  once, and so did the hosts, the stream nodes' cores and the number of gateways.

The first two runs shared one collection, and neither had one commit throughout. Their deletes waited for whichever gateway had stalled,
and nearly all their failures came from gateways that took calls before they were ready. In all three, the condition that every
process be measured throughout was waived, since a killed one cannot be.

![p50, p99 and p99.9 through the third run](earlier-results/full-load.png)

| Minute | The third run's faults | The checker's longest stall: strong, inserts, deletes |
|---|---|---|
| 4 | A leading stream node replaced by an empty machine | 0.51, 0.53, 0.53 s |
| 9 | A leading stream node paused for 10 s | 0.64, 0.65, 0.67 s |
| 11 | A query node killed, and restarted empty a minute later | None listed |
| 13 | A gateway killed, and restarted after 30 s | 35 s at that gateway, and none listed at the other two that it watched |
| 16 | A leading stream node's power cut for 20 s | 0.49, 0.51, 0.55 s |
| 20 | The leader of two shards and a query node cut off for 10 s | 0.52, 0.54, 0.54 s |

The limits apply to the whole window. Of its 180 intervals, 17 were over one: ten at the four faults of stream nodes, and seven at other
times. The slowest call took 1.06 s. Apart from elections, the slowest stretch was the 50 s after the partition, while the query node's regions
moved away and back. After the power cut three stream nodes carried all twelve replicas, since nothing then evened them out. That is
likely, but not proved, to be why the strong median rose from 19 ms to about 25. For the last three minutes, 175 idle machines were being started on the same network.

| The third run | Machines × cores | Cores that the processes used | By the busiest | Processes' memory |
|---|---|---|---|---|
| Query | 28 × 3 | 23.8 | 1.3 | 132 GB |
| Gateway | 6 × 8 | 16.7 | 3.2 | 7.5 GB |
| Stream | 4 × 6 | 2.4 | 0.8 | 3.8 GB |
| Index | 3 × 4 | 0.5 | 0.3 | 2.6 GB |
| Meta | 3 × 3 | 0.4 | 0.3 | 0.4 GB |
| Not counted: load generators | 3 × 8 | 4.0 | | |
| Not counted: SeaweedFS | 24 × 2, and 1 × 4 | | | |

Kernels and tunnels come on top. By their own count at minute 11 the gateways' machines were 47 to 60% busy, and the tunnel took about
1.2 cores of each. At the end each query node's disk held 11 to 16 GB. The hosts report only the median machine and the five busiest, not each role:

| By the hosts | Processors: median | Busiest gateway | Busiest query node | Memory, with page cache: median | Fullest query node |
|---|---|---|---|---|---|
| Minute 6 | 39% | 78% | 78% | 61% | 97% |
| Minute 21 | 49% | 86% | 87% | 62% | 101% |

### Until it breaks

[Four windows of 15 s](full-load/second-sweep.txt) followed the third run, with c25bf73 on the same 177 cores at 375 to 379M rows, with writes in proportion.
**None passed.** The wave of splits had begun, other machines were being started throughout, and the checker was still at work on the load generators' machines.

| Offered | Answered | Strong p50, p99 | Bounded p50, p99 | Delete p99 | Gateway cores busy, of 48 | Query cores busy, of 84 |
|---|---|---|---|---|---|---|
| 30,000 | all | 26, 177 | 12, 154 | 207 | 25 | 40 |
| 35,000 | all | 27, 114 | 11, 77 | 141 | 24 | 35 |
| 40,000 | all | 30, 193 | 13, 161 | 222 | 27 | 40 |
| 46,000 | 44,400 | 49, refused | 33, refused | 270 | 31 | 44 |

Searches began to be refused at about 44,000 a second, or 251 a core. **The gateways were the busiest role**: their processes used 65% of their
cores, the query nodes' 53%, and the stream nodes' 9%. But the busiest gateway and the busiest query node each used two thirds of its machine, and
we kept no profile, so we cannot say which gave out first.

[An earlier sweep](full-load/sweep.txt), of 97b7d98 with eight gateways at 450M rows, also passed no rate, and stopped at about 41,000.
There the gateways were the bottleneck, 92 to 95% busy with their tunnels. In its profile routing took 32% of a gateway, the growing rows 18%, and tagging inserts 8%.

### On 96 and 128 cores

Later builds ran on machines of 8 cores, at 300 to 395 million rows. **None of these runs passed**, and none gave a wrong answer. [The journal](fewer-cores.md) has every run, the causes and what to try next.

| Layout and commit | Cores | Window | Rows rewritten for each inserted | CPU ms a query | p99 ms: strong, bounded, delete | Failed calls |
|---|---|---|---|---|---|---|
| Every role on every machine, 08479cb | 96 | 70 s | 0 | 1.79 | **111**, 47, 140 | 0 |
| Every role on every machine, 9aac4e7 | 128 | 180 s | 0.06 | 2.07 | **116**, 51, 144 | 0 |
| 6 gateways, and 10 machines for the other roles, c8448bd | 128 | 30 minutes, eight faults | 2.3 | 2.24 | **506**, **411**, **344** | 0.4% |

The last run had a recall of 0.960 and 486 bytes of memory a row. Its first third was overloaded by a full compaction. In its last twelve minutes the strong p99 of a ten-second interval had a median of 82 ms.

Before those, we had cut the third run's cluster (c25bf73) down to four gateways, 23 query nodes and three stream nodes, and gave the meta nodes the index role too. For
[150 s without faults](full-load/128-cores.txt), at 383M rows, it answered the full rates, which is 195 queries a second a core, with a recall of 0.960. **It missed
the limits**: the p99 was 207 ms strong, 180 bounded and 173 for deletes, and 3,730 searches of 3.75 million failed. The gateways' processes used 18.5 of their 32 cores, and
kernels and tunnels had earlier added more than half as much again. Query nodes used 26 of 69, but could not be fewer for want of disk. So five gateways, and fewer query nodes with larger disks, might do it.
We kept no profile, and other machines were joining the network meanwhile.

### More machines

The same loaded cluster was grown to 600 machines: 519 query nodes of one core, 12 gateways of eight and 17 of three, 17 index nodes, 4 stream and 3 meta nodes, 25 for the store and 3 for
the load. The old machines ran c25bf73, and the new ones 8bc1ae8. Two query nodes with broken links were drained. [For 150 s](full-load/600-machines.txt) it took the full rates, while a query node was killed, another paused and a gateway
killed. No call failed, recall was 0.959, and [every promise held](full-load/600-machines-check.txt). **It missed the latency limits.** Whether it was steady, and compacting, could not be read.

| ms | p50 | p99 | p99.9 | Limit |
|---|---|---|---|---|
| Strong | 33 | **126** | 255 | 80 |
| Session | 18 | **87** | 210 | 80 |
| Bounded | 16 | **80.3** | 205 | 80 |
| Inserts | 30 | 102 | 187 | 150 |
| Deletes | 73 | **223** | 344 | 150 |

The best of three short trials before it, with 34 gateways and no fault, had a strong p99 of 81 ms and met the other limits. The bottleneck is the packets that each gateway
sends. [The journal](six-hundred-machines.md) has every trial, and what would close the gap. **Nothing has run on 1,000 machines**: our machine time would have ended first.

| Machines in all, and with a role | Cores | Rows | Queries/s | A core | CPU ms a query | Query nodes visited | Strong p99 | Window |
|---|---|---|---|---|---|---|---|---|
| 72, 44 | 177 | 339M | 25,000 | 141 | 1.7 | 3.8 of 28 | 60 | 30 minutes, with faults |
| 370, 342 | 492 | 389M | 14,000 | 28 | 4.7 | 9.8 of 295 | **104** | 25 s |
| 490, 462 | 612 | 389M | 16,000 | 26 | 4.4 | 11.0 of 415 | 58 | 25 s, no recall sampled |
| 600, 572 | 764 | 398M | 25,000 | 33 | 4.8 | 11.9 of 517 | **126** | 150 s, with faults |

So eighteen times the query nodes mean three times the visits, and nearly three times the processor time. **Few large machines are much cheaper than many small ones.**
[Smaller clusters](scaling.md), at earlier commits, showed the same.

### Load, replace, restart

| | c25bf73, on 197 cores | a90a28e, on 223 and then 255 |
|---|---|---|
| Load 300M rows | [589 s](full-load/second-load.txt), and compaction for 3 minutes more | [889 s](full-load/load.txt), and 4 minutes more |
| Full rate within the latency limits; not tried sooner | [From 13 minutes 40 s](full-load/second-just-loaded.txt) | [From 19 minutes 15 s](full-load/just-loaded.txt) |

Those trials lasted 60 and 35 s, sampled no recall, and had no compaction in them. Stream nodes had six cores for the faster load and four
for the slower, so the gain is not shown to be the code's. These were measured on the first collection, at unknown commits before c25bf73:

| | |
|---|---|
| Restart everything, after `kill -9` | 218 s at 302M rows, and 367 s at 375M. Logs take 1 s, and gateways 35 to 44 |
| Replace a gateway | 6 to 7 s, once its machine is up |
| Replace a stream node | Writes stopped for 0.55 s. The others had made its replicas again when we looked, 80 s later |
| Replace a query node | Ready in 2 s, and empty. The others' extra work lasted about 2½ minutes |
| Drain 8 query nodes of 34 | 80 s |

## One machine

`tidewater up` had 6 pinned cores, and took turns with 5685f9e under one load generator. Each turn began from a collection that had been grown by the standard workload, so that compaction was
running in both builds. [The journal](one-machine.md) has the method, the commands and every window.

At **10M rows of 128 dimensions**, in windows of 60 s, these were the highest rates that passed. Compaction wrote 1.5 to 2.6 bytes of base files for each byte inserted, in both builds.

| Round | Build | Highest pass | A core | Lowest miss | p99 ms: strong, bounded, delete | Recall | CPU ms a query | Segments replaced | Ratio |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 5685f9e | 4,620 | 770 | 4,850 | 69, 67, 57 | 0.958 | 1.06 | 30 | |
| | 344511e | 5,360 | **893** | 5,620 | 73, 72, 58 | 0.962 | 0.87 | 35 | **1.16** |
| 2 | 5685f9e | 5,090 | 848 | 5,350 | 70, 66, 127 | 0.960 | 1.02 | 39 | |
| | 344511e | 5,620 | **937** | 5,900 | 79, 77, 72 | 0.958 | 0.89 | 25 | **1.10** |
| 3 | 5685f9e | 3,990 | 665 | 4,400 | 31, 25, 36 | 0.957 | 1.12 | 32 | |
| | 344511e | none | | 4,200 | | | | | **under 1.06** |

The host was busier during the last turn, which may explain it. CPU sets the limit: the p99 goes when about five cores of the six are busy. Query nodes take half of that, and gateways over a third.
In their profiles, the largest costs are the scan (29% of a query node) and routing (27% of a gateway).

At **1M rows of 768 dimensions** the machines had AVX-512, and their speed changed by half within minutes, so few limits were found to 5%. The conditions on steadiness and compaction were waived, and recall was 0.953 or more.
344511e stalled its log when it sealed wide rows, and e575fdf does not.

| k | New build | Highest pass in each round: 5685f9e | The new build | Median CPU ms a query: 5685f9e, new |
|---|---|---|---|---|
| 10 | 344511e | 2,550; 1,900; 2,090 | 1,780; 2,060; stopped | 2.22, 2.00 |
| | e575fdf | spoilt; spoilt; 2,100 | spoilt; 2,350; 2,240 | 2.26, 1.86 |
| 100 | 344511e | 950; 1,470; 1,100 | 1,480; 1,480; 1,630 | 4.29, 2.91 |
| | e575fdf | 1,150; none of 1,100 and above; none of 950 and above | none of 1,510 and above; none of 1,310 and above; lost | 4.74, 3.52 |

### Latency with cores to spare

Nodes batch their work [only as processors run short](../../docs/design/fan-out.md), so the median rises with the load, and the cost of a query falls.
These are medians in ms, the worst of three runs, with 1.5M rows of 128 dimensions and `tidewater up` on eight cores of an idle AMD EPYC machine.
The first row is from `go run ./test/latency`, and the others from `tidewater bench --sweep 4000,8000,10000 --duration 11s`. The highest rate met the p99 limit in one run of the three.

| Load | Bounded | Strong | Insert | Delete | Cores busy |
|---|--:|--:|--:|--:|--:|
| One client in a loop | 1.0 | 1.1 | 1.0 | 1.1 | |
| 4,000 queries/s | 1.5 | 1.8 | 1.8 | 2.1 | 4.7 |
| 8,000 | 7.0 | 11.1 | 10.8 | 14.0 | 6.1 |
| 10,000 | 13.1 | 19.0 | 17.6 | 22.4 | 7.4 |

### Restarts, and the store's traffic

| `scripts/restart-trial.py` | Result |
|---|---|
| A killed query node with 10M × 128 serves again, in an idle cluster on eight cores | 4.4 to 5.8 s in three runs, without a reboot. With an empty disk, 16 s |
| Bytes written to S3, and read, for each inserted, with 300,000 rows and as many deletes as inserts | 6.2 and 7.3, in one run. A folder is read about twice as much |

The journal has the methods: [restarts](../handoff/warm-restart.md#measurements) and [traffic](../handoff/checkpoints.md#reading-less).

### Loads and backfills

These are of 344511e, on an 8-core machine. Two loads of 10M rows peaked at **9.07 and 9.42 GB of memory, and 14.60 and 14.65 GB of disk**, over all nodes and the object store. They were done, compaction included, in 149 and 162 s.

In each run below, a second client doubled the collection while 6 cores served the standard workload. A backfill's pace is fixed, so it needs cores to spare.

| Rows before | Queries/s | Cores busy before | p99 ms before: strong, bounded, insert | During the backfill | It took |
|---|---|---|---|---|---|
| 5M | 3,500 | 3.2 | 25, 18, 24 | 66, 58, 78, and no call failed | 314 s |
| 2M | 5,000 | 4.0 | 32, 24, 29 | **Missed:** 2.8% of searches were refused | 127 s |

## Ten million rows, in earlier builds

The [baseline](baseline.md), d776977, sends every query to every segment. It took turns
with bc9aff3 on the same 8 cores, with nothing else running. Each kept one collection through all three
rounds, and a window was 35 s. bc9aff3's was first aged by 130 s of `--soak` at 7,000 queries/s, since
a freshly compacted one has nothing to compact for minutes.

| Round | Commit | Rows | Queries/s | A core | p99 ms: strong, bounded, delete | Recall | CPU ms a query | Outcome |
|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 9.8M | 1,600 | 200 | 32, 18, 29 | 0.954 | 3.80 | pass |
| | | 9.9M | 1,800 | **225** | 72, 49, 58 | 0.957 | 3.61 | pass |
| | bc9aff3 | 9.5M | 5,300 | 663 | 33, 17, 30 | 0.961 | 1.09 | no compaction in the window |
| | | 9.9M | 6,000 | 750 | 43, 27, 36 | 0.965 | 1.02 | no compaction in the window |
| 2 | baseline | 10.0M | 1,800 | **225** | 37, 22, 31 | 0.956 | 3.51 | pass |
| | | 10.1M | 2,000 | | 577, 553, 187 | 0.954 | 3.61 | too slow |
| | bc9aff3 | 10.3M | 6,000 | **750** | 49, 32, 38 | 0.960 | 1.05 | pass |
| | | 10.7M | 6,800 | | 5% refused | 0.960 | 1.06 | too slow |
| 3 | baseline | 10.3M | 1,800 | | 3% refused | 0.959 | 4.22 | too slow |
| | | 10.4M | 1,600 | | 2% refused | 0.961 | 4.77 | too slow |
| | bc9aff3 | 11.1M | 6,000 | | 2% refused | 0.964 | 1.26 | too slow |
| | | 11.4M | 5,300 | | 4% refused | 0.964 | 1.44 | too slow |

So **750 queries/s a core at 10.3M rows**, with 502 bytes of memory and 1,934 of disk a live row over
all nodes and the object store. Read it with three cautions.

- Only one window met every condition, and it rewrote just one region. In [longer runs](steady-state.md#longer-runs),
  compaction added a fifth to the CPU. Expect the rate that can be kept up to be that much lower, which
  would be under 3 times the baseline.
- In round 3 neither commit passed at either rate. Both spent 20 to 35% more CPU a query than
  before, which suggests a neighbour on the host, though both also had more rows and more compaction.
  We did not find out which, nor try lower rates.
- CPU a query is steadier than the rate that passes: the baseline's was 3.3 to 3.5 times as much in each round.

### Before and after

Each build kept one collection, of the same seed, and all ran at once on 8 cores each, changing cores after each round.
Cells give the CPU a query in ms, and then the strong and delete p99. Passes are in bold.

| 5,600 queries/s for 110 s | 9.2M rows | 10.2M | 11.3M, compacting fully |
|---|---|---|---|
| 33b2301 | **1.10; 36, 40** | 1.15; 79, 197 | 1.32; refusals, 417 |
| 9bc45e9, after [this work](steady-state.md) | **0.98; 26, 30** | 1.04; 37, 192 | 1.22; 266, 435 |

That is 8 to 11% less CPU. The writes' stalls have since been traced to query nodes' files, and were gone in [later runs](steady-state.md#a-steady-state-side-by-side).

| 4,800 queries/s for 100 s | 4.5M rows | 5.4M | 6.2M |
|---|---|---|---|
| 628c1ee, before security, the console, backups and indexed filters | 1.37; refusals, 242 | 1.35; 247, 138 | 1.55; refusals, 2,535 |
| 1e9ea85, with them all | 1.15; 130, 81 | **1.26; 79, 96** | 1.47; refusals, 2,447 |
| 1e9ea85, with TLS and tokens on | **1.13; 54, 55** | 1.28; 224, 146 | 1.42; refusals, 2,503 |

That is 5 to 16% less CPU with the features than before them, and TLS changed it by -3 to +2%. No commit has the features alone, since
speed-ups landed between them, so this shows that the whole is no slower and not what each costs. The host was noisy in these three rounds, and
all three clusters stalled together at the start of the last, so their latencies say little.

Memory rose, from 540-570 bytes a row to 613-699 in the first table, and from 651-704 to 1,015-1,212 in the second. One cause, a table that gateways
kept from the bulk load, has [since been mended](steady-state.md#a-map-that-never-shrank). These sizes were not measured again.

    scripts/compare.sh 8 3 "--rows 8500000 --skip-compaction --rate 5600 --warm-up 10s --duration 110s" new=./new old=./old
    scripts/compare.sh 8 3 "--rows 4000000 --skip-compaction --rate 4800 --warm-up 10s --duration 100s" new=./new tls=./new,tls old=./old

### Latency against load

![p99 and queries answered, against the load offered](earlier-results/load.png)

Past saturation the baseline collapses, to 787 answers a second when offered 2,000. cba64f5 refuses the
excess, and answered 6,654 of 9,500 against a peak of 7,914. It does not hold its peak, since writes
are not shed and grow with the load offered. At 1M rows it fell further, to 3,242 of 9,500. An earlier
commit, offered 8,000 from cold, never learnt its search effort and stayed near 4,000. eb96d99 is meant to mend that, and was not measured in the same way.

Gateways now [refuse the excess](../../docs/operate/disks-and-overload.md#past-saturation) before reading it, inserts included. The chart is older. The table first appeared in f5fcb60, and its commits are unknown. It is of four cores with 1M rows,
in bursts of 14 s, with writes growing in step; each figure is one run, and the p99 is of the queries answered:

| Offered a second | Answered before | p99, ms | Answered now | p99, ms | Inserts refused now | Deletes failed, before and now |
|---|---|---|---|---|---|---|
| 7,000, about the knee | all | 32, 58, 119 | all | 67, 140 | 0 | 0, 0 |
| 9,100 | 9,089, 9,015 | 509, 695 | all | 69, 139 | 0 | 0, 0 |
| 14,000 | 4,416, 2,166 | 1,241, 2,270 | 8,300, 8,006 | 72, 75 | 25 to 28% | 0, 0 |
| 21,000 | 37, 162 | 3,921, 4,921 | 7,074, 6,458 | 91, 100 | 58 to 61% | about 80%, 0 |

When query nodes with cores of their own are the limit, the rate holds but the p99 is still a second. See [the journal](../cluster/overload.md#all-roles-on-the-same-cores).

## One million rows

Windows were 30 s, with a fresh collection and seed for each line. The catalogue grows to 1.5M meanwhile.

| Commit | Highest pass | A core | Lowest failure | CPU ms a query | Memory, disk a row |
|---|---|---|---|---|---|
| baseline (24 s) | none | | 2,800 (strong p99 101 ms) | 2.20 | |
| baseline | 2,800 | 350 | not reached | 2.18 | 1,827, 2,182 |
| baseline | 3,000 | 375 | 3,400 | 2.05 | 4,257, 2,107 |
| baseline | none | | 3,000 (strong p99 135 ms) | 2.10 | |
| a1daeb5 (24 s) | none | | 9,000, the lowest tried | 0.78 | |
| cba64f5 | 5,000 | 625 | 6,500 | 1.02 | 1,342, 2,212 |
| 8cfd6f1 | 5,700 | 713 | not reached | 1.06 | 1,605, 2,518 |
| 8cfd6f1 | 5,700 | 713 | not reached | 1.03 | 1,477, 2,403 |

## Cost against size

![CPU a query by role, at 4M and 32M rows](earlier-results/size.png)

Eight times the rows cost 1.36 times the CPU a query: 1.84 ms and 2.51, at recalls of 0.965 and 0.964
(8cfd6f1). This is one 20 s window at each size, with no compaction in it. At so light a load fixed costs
flatter the ratio, but the query nodes alone grew only 1.62 times. A run of 32M at 5,000 queries/s
ran out of time.

## Memory and disk

Bytes a live row. Memory is resident, mapped files included.

| Rows | Commit | Query nodes, a copy | All processes | All disks and the store |
|---|---|---|---|---|
| 1M, in the soak | bc9aff3 | 333 | 1,808 | 2,748 |
| 4M | 8cfd6f1 | 212 to 215 | 697 to 790 | 1,685 to 1,782 |
| 10M | bc9aff3 | 198 to 201 | 499 to 514 | 1,879 to 1,982 |
| 10M | 344511e | not recorded | 559 to 582 | 1,165 to 1,295 |
| 32M | 8cfd6f1 | 191 | 422 | 1,612 |

See [memory a live row](../search/memory.md) for where it goes.

## The soak

1M rows, with deletes equal to inserts, until the catalogue has been replaced three times. The last
third must be within 20% of the first. 80ac686 passed twice, each time alone on an 8-core EPYC virtual
machine with AVX-512, with 6 cores for the cluster. Cells give the first third and the last.

| Queries/s | Query p99, ms | Lowest recall of a third | CPU ms a query | Memory a row | Disk a row | Written |
|---|---|---|---|---|---|---|
| [3,000](earlier-results/80ac686-soak3000.txt) | 16.9, 17.3 | 0.955 | 1.06, 1.12 | 1,852, 1,869 | 2,808, 2,886 | 6.2× |
| [4,000](earlier-results/80ac686-soak4000.txt) | 18.2, 19.8 | 0.959 | 0.88, 0.95 | 2,009, 2,186 | 2,983, 3,129 | 6.0× |

Earlier commits did worse, on 8 cores of machines that had other work. Cells give all three thirds.

| Commit | Queries/s | Query p99, ms | Recall | CPU ms a query | Memory a row | Disk a row | Written | Outcome |
|---|---|---|---|---|---|---|---|---|
| cba64f5 | 4,500 | 95, 50, refusals | 0.958, 0.958, 0.964 | 1.46, 1.39, 1.55 | 2,046, 2,082, 2,227 | 3,440, 3,301, 3,543 | 7.5× | missed |
| 8cfd6f1 | 3,000 | 29, 87, 36 | 0.959, 0.963, 0.963 | 1.63, 1.68, 1.63 | 1,958, 1,919, 2,081 | 2,827, 2,897, 2,905 | 6.5× | missed |
| bc9aff3 | 3,000 | 34, 20, 19 | 0.957, 0.955, 0.958 | 1.10, 1.25, 1.25 | 1,784, 1,841, 1,800 | 2,705, 2,748, 2,791 | 6.1× | passed, on tmpfs |

The first had a burst of refusals late in the run; 836bf40 has since paced compactions. The second,
at a lower rate, saw its p99 rise 22%, and its writes had a p99 of 2.5 s. It shared a disk with the
loading of 32M rows, so the third kept its files in memory, to see whether the stalls were Tidewater's
own. There were none, but fsync is free there, and the machine was another (a busy Xeon with AVX-512).
[Two more soaks](../search/memory.md) on that busy machine missed, one with a recall of 0.9486 in one third.

## Recall with default settings

Under churn at 300 queries/s (50 for k = 1,000) for 30 s, on the busy Xeon, scoring 1,500 queries or more.

| Data | Flags | e87bc76 | bc9aff3 |
|---|---|---|---|
| Fashion-MNIST, 784 dimensions | `--file train-images-idx3-ubyte.gz --rows 54000` | 0.992 | 0.988 |
| Harder data, needing twice the probes, 1M | `--hard` | 0.961 | 0.968 |
| Inner product, 1M | `--metric IP` | 0.961 | 0.959 |
| Cosine, 1M | `--metric COSINE` | 0.958 | 0.959 |
| k = 1,000, 1M | `--k 1000` | 0.962 | 0.958 |
| 768 dimensions, 300,000 | `--dim 768 --rows 300000` | 0.961 | 0.953 |

## Filtered search

**Recall is met for every filter. Eight filters of 13 reached their rate in all three runs, four in some, and one in none.** The aim is half the unfiltered
rate for `price`, which is unrelated to the vector, and a third for the rest. `own` includes the query's category, `other` excludes it, and `opposite` is the far end of the space.

Each run had an 8-core EPYC virtual machine to itself, for the whole cluster and the load. The collection had 10M rows and three indexed fields. Deletes matched inserts, and it
had been churned for at least four minutes. Windows were of 60 s, and each retired from 4 to 43 segments. The conditions on soaking, compaction and steadiness were waived, and recall is from 300 queries.
A cell gives the rate offered, the highest unfiltered rate that passed on that machine, and the worse p99 of strong and bounded queries. Bold is a miss.

| Filter | Aim | Run 1 | Run 2 | Run 3 | Met | Lowest recall | Met at d2801ad |
|---|---|---|---|---|---|---|---|
| `price` 50% | half | 1,505 of 3,010: 23 ms | 2,200 of 4,400: 42 ms | 2,000 of 4,000: 29 ms | 3 of 3 | 0.967 | 0 of 3 |
| `price` 10% | half | 1,505 of 3,010: 21 ms | 2,200 of 4,400: 36 ms | 2,000 of 4,000: 32 ms | 3 of 3 | 0.952 | 2 of 3 |
| `price` 1% | half | 1,505 of 3,010: 20 ms | 2,200 of 4,400: 27 ms | 2,000 of 4,000: 27 ms | 3 of 3 | 0.971 | 3 of 3 |
| `price` 0.1% | half | 1,505 of 3,010: 20 ms | 2,200 of 4,400: 25 ms | 2,000 of 4,000: 30 ms | 3 of 3 | 0.974 | 3 of 3 |
| `own` 50% | a third | 1,003 of 3,010: 18 ms | 1,467 of 4,400: 24 ms | 1,333 of 4,000: 21 ms | 3 of 3 | 0.962 | 3 of 3 |
| `own` 10% | a third | 1,003 of 3,010: 17 ms | 1,467 of 4,400: 21 ms | 1,333 of 4,000: 21 ms | 3 of 3 | 0.966 | 3 of 3 |
| `own` 1% | a third | 1,467 of 4,400: 19 ms | 1,103 of 3,310: 17 ms | 1,613 of 4,840: 22 ms | 3 of 3 | 0.973 | 3 of 3 |
| `other` 50% | a third | 1,003 of 3,010: 28 ms | **1,467 of 4,400: 158 ms** | **1,333 of 4,000: 105 ms** | 1 of 3 | 0.973 | 2 of 3 |
| `other` 10% | a third | **1,467 of 4,400: 490 ms** | 1,103 of 3,310: 38 ms | **1,613 of 4,840: 404 ms** | 1 of 3 | 0.977 | 2 of 3 |
| `other` 1% | a third | 1,467 of 4,400: 67 ms | 1,103 of 3,310: 33 ms | 1,613 of 4,840: 34 ms | 3 of 3 | 0.985 | 3 of 3 |
| `opposite` 50% | a third | 1,467 of 4,400: 57 ms | **1,103 of 3,310: 84 ms** | 1,613 of 4,840: 75 ms | 2 of 3 | 0.962 | 1 of 3 |
| `opposite` 10% | a third | **1,467 of 4,400: overloaded** | **1,103 of 3,310: 207 ms** | **1,613 of 4,840: overloaded** | 0 of 3 | 0.975 | 0 of 3 |
| `opposite` 1% | a third | **1,467 of 4,400: 96 ms** | 1,103 of 3,310: 31 ms | **1,613 of 4,840: 86 ms** | 1 of 3 | 0.985 | 3 of 3 |

- The build was 83b3017, and six machines ran at once, each with half of the filters. The last column is an earlier series on twelve machines, before broad filters became 5% to 9% cheaper.
  Machines differ by more than that, so the filters that pass in some runs are at their limit.
- The unfiltered rate is found in steps of a tenth, and includes the upkeep of the three indexes, so the aims are a little lower than they might be.
- `opposite` at 10% passed at a fifth in all three runs of the earlier series. `price` at 10% has the least recall to spare: 0.952 to 0.955 in all three runs, each with a standard error of about 0.005.
- An indexed field takes 33 bytes a row and copy at 128 dimensions, beside the row's own 199, and 117 beside 367 at 768.

[Every window](earlier-results/filters.csv) is listed, with those of earlier designs, and the [journal](../search/filter-layout.md) compares the layouts. To repeat it, age the collection first.
`--soak` deletes as much as it inserts, and `--max-wait` keeps the collection from going quiet between windows. A fraction is of the highest rate at which `none` passed:

    bench="tidewater bench --cluster data --state bench.state"
    $bench --rows 10000000 --filter none --duration 0
    steady="$bench --soak --max-wait 1s --recall-samples 300 --waive soak,compaction,steady"
    $steady --filter none --rate 4000 --duration 100s
    scripts/filter-rates.py none=4800 price:{0.5,0.1,0.01,0.001}=1/2 {own,other,opposite}:{0.5,0.1,0.01}=1/3 -- $steady --warm-up 10s --duration 60s

## The marketplace workload

`tidewater bench --workload marketplace` sends the searches that a marketplace does, with the standard workload's churn, limits and
checks. Half of the listings are near-copies of a product, which has about 100, and the rest are one-off items. Each has an indexed
`category` (one of 50, which follows the vector), `price`, `seller` (one of 1,000, Zipf-popular) and `product`.

| Kind | Share | k | The query, and its filter |
|---|---|---|---|
| `similar`, `similar-100` | 11%, 5% | 10, 100 | Like a listing, with no filter |
| `one-per-seller` | 3% | 10 | Like a listing, grouped by seller. `--ungrouped` sends this kind and the next as plain searches |
| `one-per-product` | 1% | 10 | A near-copy of a product, grouped by product |
| `category` | 14% | 10 | Its own category |
| `categories-100` | 10% | 100 | `in` its own category and two others |
| `price-10%`, `price-10%-100`, `price-1%` | 12%, 5%, 6% | 10, 100, 10 | A range of prices that passes so many of the rows |
| `category-and-price` | 12% | 10 | Its own category, and a quarter of the prices |
| `seller` | 5% | 10 | One seller |
| `other-product` | 8% | 10 | A near-copy of a product, with `product !=` that one |
| `other-category` | 4% | 10 | A category that is not its own |
| `vague` | 2% | 10 | Like no listing, with no filter |
| `vague-price-100` | 2% | 100 | Like no listing, below a price |

The report gives each kind's latency and brute-force recall, both in the window and over its first hundred queries, warm-up included.
The condition `kinds` is missed if either recall is more than three standard errors below the target, which is 0.95 unless
`--search-param recall=0.99` asks for another. Fewer than 30 samples are not judged. A kind that is 2% of the traffic needs 50,000
queries for its full 1,000 samples; with 100, a shortfall of 0.03 can pass.

Beside the truth is the gateways' estimate, `tidewater_search_recall`, as the window ended. Kinds that have the same labels share one
estimate, so "its truth" is their mean, weighted by traffic. It is reported, and not judged.

    scripts/tidewater-run.sh 8 --workload marketplace --rows 1000000 --rate 500 --duration 100s --waive compaction

`--edit-rate N` adds [partial updates](../../docs/guide/partial-updates.md) of N rows a second, in calls of 10. Half of the rows are Zipf-popular. They change a field `stock`,
by which no search filters. The condition `edits` holds them to the limit for writes, and each reply must list exactly the rows that were live.

The same traffic runs on real embeddings, where the vague queries are one to three keywords. This uses Debian's 60,000 package
descriptions, but any text with one listing a line will do. Once churn has used up the listings, it inserts near-copies of them.

    pip install wordllama==0.4.0.post1 tokenizers==0.21.4
    apt-cache dumpavail | sed -n 's/^Description: //p' | scripts/embed-listings.py - listings
    scripts/tidewater-run.sh 8 --workload marketplace --file listings --rows 40000 --rate 100 --waive compaction

[The journal](marketplace-workload.md) has the design, and the results of 5685f9e.

## What the correctness fixes cost

The standard workload at 1M rows and 4,000 queries a second, on 8 cores of a 32-core AMD EPYC, with the two builds alternating.
Each window is 40 s, and each run met every condition. 62e392d has most of the fixes of the [known bugs](../bugs/README.md), 348d1ec nearly all of the first 147, 48ea508 those up to 182, c40d27d those up to 197, and bb60693 all but a few last corrections.
Each was compared with the row above it.

| Build | CPU a query, in µs | Strong p99, in ms | Bounded p99 | Delete p99 | Recall | Disk, in MB |
|---|---|---|---|---|---|---|
| 624ed7e | 878, 714, 728 | 22, 21, 21 | 17, 17, 17 | 27, 25, 26 | 0.963, 0.966, 0.963 | |
| 62e392d | 862, 843, 823 | 22, 22, 22 | 18, 18, 18 | 26, 26, 26 | 0.968, 0.968, 0.970 | |
| 624ed7e | 827, 796, 806 | 22, 22, 22 | 17, 17, 17 | 26, 25, 26 | 0.962, 0.965, 0.969 | 1,816, 1,758, 1,815 |
| 348d1ec | 864, 947, 910 | 23, 23, 23 | 18, 17, 18 | 27, 28, 28 | 0.972, 0.970, 0.966 | 1,974, 1,981, 1,998 |
| 624ed7e | 765, 714, 833 | 21, 21, 22 | 17, 17, 17 | 26, 25, 26 | 0.967, 0.964, 0.965 | 1,818, 1,747, 1,887 |
| 48ea508 | 891, 799, 783 | 23, 23, 22 | 17, 18, 17 | 28, 27, 26 | 0.968, 0.967, 0.964 | 2,038, 2,005, 2,060 |
| 624ed7e | 783, 727, 810 | 21, 22, 22 | 17, 18, 17 | 26, 25, 26 | 0.963, 0.972, 0.965 | 1,844, 1,840, 1,820 |
| c40d27d | 849, 866, 815 | 23, 23, 22 | 17, 18, 17 | 27, 27, 27 | 0.964, 0.960, 0.970 | 2,049, 2,042, 2,063 |
| 624ed7e | 824, 793, 754 | 22, 22, 22 | 17, 18, 17 | 26, 26, 25 | 0.964, 0.970, 0.962 | 1,833, 1,805, 1,824 |
| bb60693 | 900, 991, 866 | 24, 24, 23 | 18, 18, 18 | 28, 29, 27 | 0.969, 0.968, 0.969 | 2,053, 2,036, 2,090 |

The median query took 16% more processor time at 62e392d, 13% more at 348d1ec, 4% more at 48ea508, 8% more at c40d27d, and 13% more at bb60693, whose strong p99.9 was 34 ms against 27. No speed work was done between them, and runs of one build differ by up to 20%, so take the cost as about a tenth. This workload leaves out several larger costs, and each bug's file has its own.

- This store is a folder. On S3 a put now takes three requests.
- A pymilvus write that conflicts with an earlier one, such as the relisting of a deleted key, takes about 130 ms against 4 ([bug 32](../bugs/bug-032-identical-retries.md)).
- The [record of last writes](../../docs/capacity.md#the-record-of-last-writes) takes 16 bytes for each distinct key or call, until it expires.
- Query nodes keep every vector for which their disks have room, and not only a collection's first 512 MiB. At 128 dimensions such a row takes 524 bytes against 160.
- Logs and replaced files are kept for one more view, and publishing a view takes two more round trips to the store ([bug 150](../bugs/bug-150-store-put-back-just-before-a-view.md)).
- Deleting three million keys takes about a quarter longer ([bug 157](../bugs/bug-157-first-count-after-a-bulk-delete.md)).
- The Node SDK's searches are Strong unless they name another level ([bug 199](../bugs/bug-199-node-strong-search.md)).
- Every backup and restore reads the collection's week of deletes, which added 1 to 6 s from a store in memory, and may add minutes on S3 ([bug 247](../bugs/bug-247-backup-made-during-an-undone-rollback.md)).
- A storm of TLS reconnections takes two to three times as long ([bug 171](../bugs/bug-171-handshakes-from-strangers.md)).

    scripts/tidewater-run.sh 8 --rows 1000000 --rate 4000 --warm-up 10s --duration 40s --max-wait 30s

### Changes of format and protocol

These are all the changes since 624ed7e. This build reads what 624ed7e stored.

| What | Change | Bugs |
|---|---|---|
| Messages between nodes | Version 28 became 32. Each version refuses the others | Many |
| Log entries | Version 3, for a change to a collection that a restore has linked to another. Version 4, for the first entries that this build adds to a log | 149, 241 |
| Log snapshots | Version 2, which lists calls apart from deleted keys, and has the gaps in the log's time. Version 3 adds the time of an earlier build's last write | 21 to 34, 241 |
| The log's record of calls | The write that ends a delete by filter has the call's first snapshot in the field for its send time. No layout changed | 195 |
| Retry IDs | pymilvus's request ID may end with the time of the call. Every Node write, and every write with a retry ID, now leaves a fingerprint in the log and in the record of last writes | 205, 206, 235 |
| Calls' fingerprints | They are computed differently, so a call from before the upgrade is not recognised after it | 124 |
| Base files | They hold their centroids' lineage, 32 bytes a cell, and are named `.v2.base`. Their version byte is still 1 | 41 |
| Views | Version 4 while a region is marked as damaged, and 5 from a collection's first undone view on. Others are still 3 | 64, 150 |
| A backup's hold on a view | Its name has a new suffix | 119 |
| The catalog | Still version 1. Catalog versions replace the times of changes and drops. New fields hold the last 256 drops, the next auto ID and the links between restored collections. An imported collection has a note of when it was imported and, with auto IDs, of its highest key and a digest of its keys, and one that is being dropped has a note of when that began. A drop has the name of its collection's key, and a collection the names that its key had before | 11, 12, 15, 35, 36, 140, 186, 201, 215, 226, 245 |
| The record for restores, in `takedowns/` | Version 2 for a file with positions. There are new files for the written keys of linked collections, and for writes that `force-recover` gave up | 12, 149, 177 |
| New objects in the store | `cluster-id`; each log's members and written keys, in `logs/`; `last-writes/`; `roll-calls/`; `meta/minority/` | 1, 5, 7, 130, 137, 154 |
| A node's folder | Every node has one to itself, with a file `identity`. A stream node's has a copy of the record of last writes. etcd's log files are 8 MiB | 1, 58, 137 |
| Backups | The manifest is still version 2. It has a checksum, a number and other new fields, and cannot be edited by hand. A backup may also hold the record of written keys | 9, 13, 99, 126, 186, 201, 246, 247 |
| The operators' API | Still `v1`, with two more calls. `import` needs a gateway of this build | 163, 209 |
| Requests to S3 | Every upload has `Content-MD5`, and only the store's own 404 is believed | 4, 96 |
| Replies to clients | A [challenge](../../docs/compatibility.md#errors-and-retries) is a gRPC error and not code 8, and so is a failed page of the Node SDK's iterator. A client's identifier names its SDK, and a Go client's has the day on which it connected. A failed delete repeats its reason as `report_value` | 128, 154, 155, 161, 227 |
| What is accepted | A pymilvus or Node query needs a filter or a limit. Some [filters](../../docs/compatibility.md#filters) are refused or mean something else. Tiny vectors, some JSON and some Parquet columns are refused. The state of a flush or compaction needs the token that could start it | 16 to 20, 80, 82, 102 to 106, 109, 121 |

**An upgrade from 624ed7e needs every node to be stopped at once, and there is no way back.** That build cannot read the logs and base files that this one writes, and
would drop the catalog's new fields. [Upgrades](../../docs/operate/upgrades.md#from-ef1d3e8-or-624ed7e) has the steps, and what to expect afterwards.

## Against Faiss and Milvus

On 10M rows at a recall of 0.95, the sealed search with its routing took a median of 217 µs of CPU
(177 to 254). The best Faiss 1.16.1 index that we found took 255 (243 to 348) given 2,000 queries at
once, and over 550 given one at a time. That was on the busy Xeon, with one k-means over all rows; the
cluster probes about 170 cells where that test needs 100. The commit is unknown; the figures first appeared in e83de40. [Details](against-faiss.md).

Milvus 2.3.5, standalone with HNSW and one copy of everything, met the latency and recall limits at 900
queries/s on 8 cores at 1.1M rows, and failed at 1,200. Tidewater's 5,700, at 8cfd6f1, is **6.3 times** the first and 4.75
times the second; in CPU a query it is 1.03 to 1.06 ms against 5.5 to 6.8. Milvus ran once, is an old
release, was excused the takedown and upkeep conditions, and was not run at 10M.
[Details](peers.md).

## Measuring it yourself

On Linux, with more than 8 cores and 20 GB of disk for each 10M rows:

    scripts/tidewater-run.sh 8 --rows 1000000 --sweep 5000,5700 --warm-up 6s --duration 30s
    scripts/tidewater-run.sh 8 --rows 8500000 --sweep 2000,4000,5000,6000,7000,8000,9500 --warm-up 6s --duration 30s
    scripts/tidewater-run.sh 12 --rows 32000000 --rate 2000 --warm-up 6s --duration 20s
    scripts/tidewater-run.sh 8 --rows 1000000 --soak --rate 3000
    scripts/milvus-run.sh 8 --rows 1000000 --sweep 500,700,900,1200 --warm-up 5s --duration 30s

The rounds at 10M kept a collection between runs:

    taskset -c 24-31 tidewater up --dir data &
    bench="taskset -c 0-15 tidewater bench --cluster data --state bench.state"
    $bench --rows 9300000 --soak --rate 7000 --duration 130s   # we aged it on 13 cores, then restarted
    $bench --rate 2000 --warm-up 0s --duration 6s
    $bench --rate 6000 --warm-up 5s --duration 35s

The benchmark marks each write as a first attempt. Add `--as-pymilvus` to send calls as stock pymilvus does, so that the [retry guard](../../docs/design/retries.md) must check every write.

Add `--json | scripts/summarise.py LABEL` for a line like those of runs.csv, from which
`scripts/plot.py` draws the plots. `SERVER=path` measures another commit's binary with this one's
benchmark. Debian's `dataset-fashion-mnist` has the images.

## Costs of the guarantees

These were in the manual, and have not been measured since read replicas took over the leases.

- Revoking a lease stalled deletes for about 0.2 s under load, and up to about 0.5 s on an idle shard.
- With 300 ms of delay each way on a leader, calls waited for nearly 3 s before the lead moved.
- A query node looked up a million unsealed keys in about 0.12 s of processor time.
