# The figures up to f45bd0b0

This was docs/performance.md until 10 January 2027, when that page was cut down to [the figures of one build](this-release.md). "This build" below is 86a17c29.

**Only [two sections](#this-build) measure this release's builds.**
Every other figure is of an earlier build, so expect lower rates and higher latencies. The journal has [each run with its commit](earlier-builds.md), the failed ones too.

| Aim | Measured on earlier builds | |
|---|---|---|
| 300M rows at 25,000 queries/s for 30 minutes through faults, on 256 cores | Only while compaction was light | [never met under steady compaction](#the-full-load) |
| The same on 128 or 96 cores | The full rates, but not the latency | [missed](#on-96-and-128-cores) |
| The full rates on 600 machines, at a p99 of 80 ms | The full rates, but not the latency | [missed](#more-machines) |
| The same on 1,000 | Not run | missed |
| 300M rows loaded and at full speed in 20 minutes | Within 15 | [met](#load-replace-restart) |
| 400 queries/s a core at 10M rows | In two rounds of three | [met](#one-machine) |
| 1,000 queries/s a core | In no round | [missed](#one-machine) |
| 10M rows loaded within 10 GB of memory and 15 GB of disk | In two runs of two | [met](#loads-and-backfills) |
| Searches keep their p99 while a backfill doubles a collection | Only with cores to spare | [partly met](#loads-and-backfills) |
| CPU a query grows at most 2.5 times from 4M to 32M rows | In one run | [met](#cost-against-size) |
| The sealed search costs no more than Faiss's best; 5 times Milvus's rate | On a busy machine; at 1M rows | [met](#against-faiss-and-milvus) |
| At most 220 bytes a row and copy on query nodes | From 4M rows | [met](#memory-and-disk) |
| Flat over three replacements of the catalogue, with at most 10 bytes written to the store for each inserted | In the last two runs; earlier ones were not flat | [met](#the-soak) |
| Filtered recall of 0.95, at half or a third of the unfiltered rate | Recall for every filter, and the rate for some | [partly met](#filtered-search) |
| Recall of 0.95 with no tuning, on other data | In all six cases | [met](#recall-with-default-settings) |

Unless stated, the machine was a virtual one with 32 vCPUs of an AMD EPYC Milan (AVX2, no AVX-512) on a shared host, and
a core means a vCPU. All 13 processes of the cluster share 8 pinned cores, and the load generator has
others. Vectors have 128 dimensions, under L2. In many runs, other clusters used other cores and the same disk.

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

## This build

**At 10M rows and 5,500 queries a second on 8 cores, three runs of three met every condition, compaction included.**
The last release, ca3a802a, met them in one of three. This predates the latest work on the tail. The two builds took turns:

    scripts/tidewater-run.sh 8 --rows 10000000 --skip-compaction --max-wait 30s --seed 77310457 --rate 5500 --warm-up 10s --duration 80s

| Each run | 86a17c29 | ca3a802a |
|---|---|---|
| Processor time a query, µs | 1,163, 1,157, 1,124 | 1,222, 1,211, 1,300 |
| p99 of the slowest level, ms | 47.8, 51.6, 43.5 | 70.4, 114.3, 100.5 |
| Insert p99 | 32.1, 31.2, 31.4 | 56.0, 50.4, 59.5 |
| Delete p99 | 40.1, 40.6, 38.6 | 67.1, 68.0, 75.1 |
| Recall@10 | 0.982, 0.986, 0.982 | 0.982, 0.984, 0.985 |
| Failed calls in the window | 0, 0, 0 | 0, 599, 112 |
| Failed calls in the warm-up | 0, 1,354, 578 | 0, 0, 3,943 |
| Rows rewritten for each inserted | 1.13, 1.13, 1.13 | 1.11, 1.15, 1.10 |
| Core-seconds that the machine waited for its host | 31, 1, 1 | 31, 1, 21 |

The median processor time is 5% below ca3a802a's. That rate leaves little to spare, and on another day [ca3a802a passed all three](cost-of-the-cures.md).

The figures in the sections below precede other fixes too, which cost [11 to 22%](cost-of-the-fixes-after-9c5d3a5.md) in processor time, and for many of them [a further tenth](earlier-builds.md#what-the-correctness-fixes-cost).

The standard workload leaves out these costs:

- A pymilvus or Java write that conflicts with an earlier one, such as the relisting of a deleted key, is [challenged](../../docs/guide/retries.md#without-a-retry-id). A delete by filter that may be a retry is answered late. A retry ID avoids both.
- With [stateless gateways](../../docs/operate/gateways.md), each delete's reply is held for 50 ms.
- An upsert that names no partition first reads its keys, if the collection has named partitions.
- Passing a name to another collection [reads the name's takedowns](../../docs/guide/aliases.md#a-name-keeps-its-takedowns), and may scan that collection's keys.
- A [switch with forwarding](../../docs/guide/aliases.md#what-the-switch-checks) scans both collections on one gateway, so billions of rows would take days. Their rows also carry a stamp.
- The benchmark's store is a folder. On S3 a put takes three requests.
- Every backup and restore reads the collection's week of deletes. That added 1 to 6 s from a store in memory, and may add minutes on S3.
- The Node SDK's searches are Strong unless they name another level.

## The full load

**It has not passed under steady compaction.** Build f45bd0b0 took 25,000 queries, 60,000 inserts and 15,000 deletes a second for 30 minutes, through eight faults, and gave no wrong answer. This is one run.
The machines were virtual, on shared hosts that took 6 to 15% of their time on average, and their network was a tunnel on their own cores. [Deployment](../../docs/deployment.md#3-load-it-and-measure-it) has the commands, and [the journal](full-load-on-stolen-hosts.md) the faults and the causes.

| ms | p50 | p99 | p99.9 | Limit |
|---|--:|--:|--:|--:|
| Strong | 30 | **108** | 281 | 80 |
| Session | 23 | 78 | 189 | 80 |
| Bounded | 23 | 73 | 134 | 80 |
| Inserts | 28 | **Failed** | Failed | 150 |
| Deletes | 44 | 135 | 354 | 150 |

- Strong reads were slow while both followers of some shard lost their processors to their hosts. Give stream nodes cores of their own.
- 2.8% of the inserts were refused, when a lost stream node's share filled the others' disks of 8 GB. See [how much they need](capacity-from-earlier-builds.md#the-record-of-last-writes).
- The collection grew from 394M rows to 458M. Compaction rewrote 2.8 rows for each inserted, in waves. Recall@10 was 0.980.
- The benchmark sends each call to the best of five gateways by latency. Expect a longer tail behind a balancer that ignores latency.

| Role | Machines × cores | Cores that the processes used | By the busiest | Processes' memory |
|---|---|--:|--:|--:|
| Query | 32 × 4 | 46.3 | 2.1 | 182 GB |
| Gateway | 10 × 8 | 35.2 | 4.0 | 25 GB |
| Stream | 6 × 8 | 7.3 | 1.6 | 11 GB |
| Index | 4 × 4 | 5.2 | 1.6 | 6 GB |
| Meta | 3 × 4 | 0.6 | 0.5 | 0.5 GB |

That is 88 queries a second for each of 284 cores, and 3.8 ms of processor time a query. Kernels and tunnels took 38 cores more. The load generators and the store are not counted.
Offered 32,000 queries a second, the gateways fell behind, and calls waited for seconds.

An earlier build [passed on 177 cores](earlier-builds.md), at a strong p99 of 60 ms, but its collection was young and its compaction light. The rest of this page is of such builds.

### On 96 and 128 cores

Machines of 8 cores took the full rates at 300 to 395 million rows. **None of these runs passed**, and none gave a wrong answer. [The journal](fewer-cores.md) has every run, the causes and what to try next.

| Layout | Cores | Window | Rows rewritten for each inserted | CPU ms a query | p99 ms: strong, bounded, delete | Failed calls |
|---|---|---|---|---|---|---|
| Every role on every machine | 96 | 70 s | 0 | 1.79 | **111**, 47, 140 | 0 |
| Every role on every machine | 128 | 180 s | 0.06 | 2.07 | **116**, 51, 144 | 0 |
| 6 gateways, and 10 machines for the other roles | 128 | 30 minutes, eight faults | 2.3 | 2.24 | **506**, **411**, **344** | 0.4% |

The last run's first third was overloaded by a full compaction. In its last twelve minutes the strong p99 of a ten-second interval had a median of 82 ms.

### More machines

An earlier build's cluster of 177 cores was grown to 600 machines, at 398M rows: 519 query nodes of one core, 12 gateways of eight and 17 of three, 17 index nodes, 4 stream and 3 meta nodes, 25 for the store and 3 for
the load. Two query nodes with broken links were drained. [For 150 s](full-load/600-machines.txt) it took the full rates, while a query node was killed, another paused and a gateway
killed. No call failed, recall was 0.959, and [every promise held](full-load/600-machines-check.txt). **It missed the latency limits.** Whether it was steady, and compacting, could not be read.

| ms | p50 | p99 | p99.9 | Limit |
|---|---|---|---|---|
| Strong | 33 | **126** | 255 | 80 |
| Session | 18 | **87** | 210 | 80 |
| Bounded | 16 | **80.3** | 205 | 80 |
| Inserts | 30 | 102 | 187 | 150 |
| Deletes | 73 | **223** | 344 | 150 |

The bottleneck is the packets that each gateway sends. [The journal](six-hundred-machines.md) has every trial, and what would close the gap. **Nothing has run on 1,000 machines.**

A query visited 11.9 of 517 query nodes, and took 4.8 ms of processor time.
Against that cluster, eighteen times the query nodes mean three times the visits, and nearly three times the processor time. **Few large machines are much cheaper than many small ones.**

### Load, replace, restart

| On that cluster | |
|---|---|
| Load 300M rows, on 197 cores | [589 s](full-load/second-load.txt), and compaction for 3 minutes more |
| Full rate within the latency limits; not tried sooner | [From 13 minutes 40 s](full-load/second-just-loaded.txt), in a trial of 60 s with no compaction and no sample of recall |
| Restart everything, after `kill -9` | 218 s at 302M rows, and 367 s at 375M. Logs take 1 s, and gateways 35 to 44 |
| Replace a gateway | 6 to 7 s, once its machine is up |
| Replace a stream node | Writes stopped for 0.55 s. The others had made its replicas again when we looked, 80 s later |
| Replace a query node | Ready in 2 s, and empty. The others' extra work lasted about 2½ minutes |
| Drain 8 query nodes of 34 | 80 s |

## One machine

`tidewater up` had 6 pinned cores, and 10M rows that the standard workload had grown, so that compaction was running. Windows were of 60 s.
[The journal](one-machine.md) has the method, the commands and every window.

| Round | Highest pass, queries/s | A core | Lowest miss | p99 ms: strong, bounded, delete | Recall | CPU ms a query |
|---|---|---|---|---|---|---|
| 1 | 5,360 | 893 | 5,620 | 73, 72, 58 | 0.962 | 0.87 |
| 2 | 5,620 | 937 | 5,900 | 79, 77, 72 | 0.958 | 0.89 |
| 3 | none | | 4,200 | | | |

The host was busier during the last round, which may explain it. CPU sets the limit: the p99 goes when about five cores of the six are busy. Query nodes take half of that, and gateways over a third.
In their profiles, the largest costs are the scan (29% of a query node) and routing (27% of a gateway).

At 1M rows of 768 dimensions, the median query took 1.86 ms of processor time for k = 10, and 3.52 for k = 100. Those machines had AVX-512, and their speed changed by half within minutes, so no limit was found reliably.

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

On an 8-core machine, two loads of 10M rows peaked at 9.07 and 9.42 GB of memory, and 14.60 and 14.65 GB of disk, over all nodes and the object store. They were done, compaction included, in 149 and 162 s.

In each run below, a second client doubled the collection while 6 cores served the standard workload. A backfill is [paced](../../docs/deployment.md#2-the-nodes), but still needs cores to spare. In these runs its pace was fixed.

| Rows before | Queries/s | Cores busy before | p99 ms before: strong, bounded, insert | During the backfill | It took |
|---|---|---|---|---|---|
| 5M | 3,500 | 3.2 | 25, 18, 24 | 66, 58, 78, and no call failed | 314 s |
| 2M | 5,000 | 4.0 | 32, 24, 29 | **Missed:** 2.8% of searches were refused | 127 s |

### Latency against load

Past saturation, gateways [refuse the excess](../../docs/operate/disks-and-overload.md#past-saturation) before reading it, inserts included. These are bursts of 14 s on four cores with 1M rows,
with writes growing in step. Each figure is one run, and no delete failed.

| Offered a second | Answered | Their p99, ms | Inserts refused |
|---|---|---|---|
| 7,000, about the knee | all | 67, 140 | 0 |
| 9,100 | all | 69, 139 | 0 |
| 14,000 | 8,300, 8,006 | 72, 75 | 25 to 28% |
| 21,000 | 7,074, 6,458 | 91, 100 | 58 to 61% |

When query nodes with cores of their own are the limit, the rate holds but the p99 is still a second. See [the journal](../cluster/overload.md#all-roles-on-the-same-cores).

## Cost against size

![CPU a query by role, at 4M and 32M rows](earlier-results/size.png)

Eight times the rows cost 1.36 times the CPU a query: 1.84 ms and 2.51, at recalls of 0.965 and 0.964.
This is one 20 s window at each size, with no compaction in it. At so light a load fixed costs
flatter the ratio, but the query nodes alone grew only 1.62 times.

## Memory and disk

Bytes a live row. Memory is resident, mapped files included.

| Rows | Query nodes, a copy | All processes | All disks and the store |
|---|---|---|---|
| 1M, in the soak | 333 | 1,808 | 2,748 |
| 4M | 212 to 215 | 697 to 790 | 1,685 to 1,782 |
| 10M | 198 to 201 | 499 to 514 | 1,879 to 1,982 |
| 10M, in the [steady state](#one-machine) of a later build | not recorded | 559 to 582 | 1,165 to 1,295 |
| 32M | 191 | 422 | 1,612 |

See [memory a live row](../search/memory.md) for where it goes.

## The soak

1M rows, with deletes equal to inserts, until the catalogue has been replaced three times. The last
third must be within 20% of the first. The last build that had this soak passed twice, each time alone on an 8-core EPYC virtual
machine with AVX-512, with 6 cores for the cluster. Cells give the first third and the last.

| Queries/s | Query p99, ms | Lowest recall of a third | CPU ms a query | Memory a row | Disk a row | Written |
|---|---|---|---|---|---|---|
| [3,000](earlier-results/80ac686-soak3000.txt) | 16.9, 17.3 | 0.955 | 1.06, 1.12 | 1,852, 1,869 | 2,808, 2,886 | 6.2× |
| [4,000](earlier-results/80ac686-soak4000.txt) | 18.2, 19.8 | 0.959 | 0.88, 0.95 | 2,009, 2,186 | 2,983, 3,129 | 6.0× |

[Most soaks before those](earlier-builds.md#the-soak) missed, on machines that had other work.

## Recall with default settings

Under churn at 300 queries/s (50 for k = 1,000) for 30 s, on a busy Xeon, scoring 1,500 queries or more.

| Data | Flags | Recall |
|---|---|---|
| Fashion-MNIST, 784 dimensions | `--file train-images-idx3-ubyte.gz --rows 54000` | 0.988 to 0.992 |
| Harder data, needing twice the probes, 1M | `--hard` | 0.961 to 0.968 |
| Inner product, 1M | `--metric IP` | 0.959 to 0.961 |
| Cosine, 1M | `--metric COSINE` | 0.958 to 0.959 |
| k = 1,000, 1M | `--k 1000` | 0.958 to 0.962 |
| 768 dimensions, 300,000 | `--dim 768 --rows 300000` | 0.953 to 0.961 |

Each range is of two runs, on different builds.

## Filtered search

**Recall is met for every filter. Eight filters of 13 reached their rate in all three runs, four in some, and one in none.** The aim is half the unfiltered
rate for `price`, which is unrelated to the vector, and a third for the rest. `own` includes the query's category, `other` excludes it, and `opposite` is the far end of the space.

Each run had an 8-core EPYC virtual machine to itself, for the whole cluster and the load. The collection had 10M rows and three indexed fields. Deletes matched inserts, and it
had been churned for at least four minutes. Windows were of 60 s, and each retired from 4 to 43 segments. The conditions on soaking, compaction and steadiness were waived, and recall is from 300 queries.
A cell gives the rate offered, the highest unfiltered rate that passed on that machine, and the worse p99 of strong and bounded queries. Bold is a miss.

| Filter | Aim | Run 1 | Run 2 | Run 3 | Met | Lowest recall |
|---|---|---|---|---|---|---|
| `price` 50% | half | 1,505 of 3,010: 23 ms | 2,200 of 4,400: 42 ms | 2,000 of 4,000: 29 ms | 3 of 3 | 0.967 |
| `price` 10% | half | 1,505 of 3,010: 21 ms | 2,200 of 4,400: 36 ms | 2,000 of 4,000: 32 ms | 3 of 3 | 0.952 |
| `price` 1% | half | 1,505 of 3,010: 20 ms | 2,200 of 4,400: 27 ms | 2,000 of 4,000: 27 ms | 3 of 3 | 0.971 |
| `price` 0.1% | half | 1,505 of 3,010: 20 ms | 2,200 of 4,400: 25 ms | 2,000 of 4,000: 30 ms | 3 of 3 | 0.974 |
| `own` 50% | a third | 1,003 of 3,010: 18 ms | 1,467 of 4,400: 24 ms | 1,333 of 4,000: 21 ms | 3 of 3 | 0.962 |
| `own` 10% | a third | 1,003 of 3,010: 17 ms | 1,467 of 4,400: 21 ms | 1,333 of 4,000: 21 ms | 3 of 3 | 0.966 |
| `own` 1% | a third | 1,467 of 4,400: 19 ms | 1,103 of 3,310: 17 ms | 1,613 of 4,840: 22 ms | 3 of 3 | 0.973 |
| `other` 50% | a third | 1,003 of 3,010: 28 ms | **1,467 of 4,400: 158 ms** | **1,333 of 4,000: 105 ms** | 1 of 3 | 0.973 |
| `other` 10% | a third | **1,467 of 4,400: 490 ms** | 1,103 of 3,310: 38 ms | **1,613 of 4,840: 404 ms** | 1 of 3 | 0.977 |
| `other` 1% | a third | 1,467 of 4,400: 67 ms | 1,103 of 3,310: 33 ms | 1,613 of 4,840: 34 ms | 3 of 3 | 0.985 |
| `opposite` 50% | a third | 1,467 of 4,400: 57 ms | **1,103 of 3,310: 84 ms** | 1,613 of 4,840: 75 ms | 2 of 3 | 0.962 |
| `opposite` 10% | a third | **1,467 of 4,400: overloaded** | **1,103 of 3,310: 207 ms** | **1,613 of 4,840: overloaded** | 0 of 3 | 0.975 |
| `opposite` 1% | a third | **1,467 of 4,400: 96 ms** | 1,103 of 3,310: 31 ms | **1,613 of 4,840: 86 ms** | 1 of 3 | 0.985 |

- Six machines ran at once, each with half of the filters. Their speeds differ, so the filters that pass in only some runs are at their limit.
- The unfiltered rate is found in steps of a tenth, and includes the upkeep of the three indexes, so the aims are a little lower than they might be.
- `opposite` at 10% passed at a fifth in all three runs of an earlier series. `price` at 10% has the least recall to spare: 0.952 to 0.955, with a standard error of about 0.005 in each run.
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

[The journal](marketplace-workload.md) has the design, and an earlier build's results.

## Against Faiss and Milvus

On 10M rows at a recall of 0.95, the sealed search with its routing took a median of 217 µs of CPU
(177 to 254). The best Faiss 1.16.1 index that we found took 255 (243 to 348) given 2,000 queries at
once, and over 550 given one at a time. That was on a busy Xeon, with one k-means over all rows; the
cluster probed about 170 cells where that test needs 100. [Details](against-faiss.md).

Milvus 2.3.5, standalone with HNSW and one copy of everything, met the latency and recall limits at 900
queries/s on 8 cores at 1.1M rows, and failed at 1,200. Tidewater's 5,700, in windows of 30 s, is 6.3 times the first and 4.75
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

The benchmark marks each write as a first attempt. Add `--as-pymilvus` to send calls as stock pymilvus does, so that the [retry guard](../../docs/design/retries.md) must check every write.

Add `--json | scripts/summarise.py LABEL` for a line like those of [runs.csv](earlier-results/runs.csv), from which
`scripts/plot.py` draws the plots. `SERVER=path` measures another commit's binary with this one's
benchmark. Debian's `dataset-fashion-mnist` has the images.
