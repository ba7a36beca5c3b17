# A plan for the full load on 128 cores

This was written before the run. **Every figure for the large cluster is arithmetic from [the last run](full-load-with-headroom.md),** and [the run](full-load-on-stolen-hosts.md) has its own entry.

## The question

Do 300M rows of 128 dimensions take the full rates for 30 minutes on at most 128 cores, through [the eight faults](fewer-cores.md#the-30-minutes), with flat debt and compaction at its long-run rate? If not, how many cores do they need, and what binds?

One machine of 32 cores cannot say. The rows need 150 GB of memory and the rates took 79 busy cores. [The rig](rig.md) has a tenth of the rows and scaled links, so it cannot show whether
[early elections](../log/early-elections.md) and [quicker seals](../handoff/trips-to-the-store.md) hold with real bytes, 7,000 regions and shared hosts. The rig has also missed its own limits on links of 200 MB/s, and these machines have 130 to 200.

## The layout

The cluster begins with 192 cores, and is drained to 160 and then 128 under the full rates. The 30 minutes run on the smallest that held a trial, since there is time for one window.

| Role | Machines × cores at 192 | At 160 | At 128 |
|---|---|---|---|
| Stream, three with meta | 6 × 4 | 6 × 4 | 6 × 4 |
| Gateway, with its own read replica | 7 × 8 | 6 × 8 | 5 × 8 |
| Query | 24 × 4 | 18 × 4 | 13 × 4 |
| Index | 4 × 4 | 4 × 4 | 3 × 4 |

Not counted are the store (80 cores), three load generators and a checker (8 each), and eight more index machines of four cores during the load.

### Cores

Each machine's tunnel takes about one core. [Batching](../cluster/batching-for-open-loops.md) has since saved 20 to 42% at up to 8,000 queries a second. It may save nothing at 25,000, where busy nodes could already batch.
So each cell has the share that is busy at the last run's cost, and then with 30% off the gateways and query nodes.

| Role | Busy cores last time | At 192 | At 160 | At 128 |
|---|--:|---|---|---|
| Stream | 6.5 | 52% | 52% | 52% |
| Gateway | 31 | 68%, 51% | 77%, 58% | 90%, 67% |
| Query | 38 | 65%, 53% | 78%, 62% | 98%, 76% |
| Index | 3.8 | 49% | 49% | 57% |

**We do not expect 128 cores to pass.** [A run whose machines were 70% busy](steady-full-load.md) missed every limit, and here a killed gateway takes the others to 80% even with the saving.
Half-busy machines would need a query to cost about 1.5 ms, where it cost 3.2.

### Memory and disk

The window begins at 300M rows and ends at about 370M.

| | Need | At 128 cores | With one machine lost |
|---|---|---|---|
| Query memory, 409 B a row | 151 GB | 11.6 GB of 17 on each | 12.6 |
| Query disk, 335 B for each of two copies | 248 GB | 19 GB of 25 on each | 20.7 |
| Gateway memory | 3.2 GB each | Of 34 | |
| Stream disk | About 4 GB each: half of what filled three nodes | Of the 8 that a power cut acts on | 5 |

The disks set the number of query machines. Fewer and larger ones would spend less on tunnels.

### Links

The rows are 32 MB/s, and a lead sends its share to two followers and every read replica. Early elections pay only if a link carries well over two leads.

| Shards | A lead, with 5 and with 7 read replicas | Leads in 130 MB/s | In 200 |
|--:|---|---|---|
| 3 | 75, 96 MB/s | 1.7, 1.4 | 2.7, 2.1 |
| 4 | 56, 72 | 2.3, 1.8 | 3.6, 2.8 |
| **6** | 37, 48 | 3.5, 2.7 | 5.4, 4.2 |

So there are six shards, although [fewer are cheaper](../log/fewest-shards.md) and a strong read waits for the slowest leader. Every stream node then leads one, so faults can be aimed in advance.

An index node sends every file three times. The one that is kept for seals sends 93 MB/s before any remnant, which is half to three quarters of its link, and more machines do not relieve it.
Compaction sends 1.45 × 93 = 135 MB/s, and twice that in a wave. That is 68 and 135 on each of two others, or 45 and 90 on each of three. **These are the tightest links.**

### The store

The last store had 55 cores, and gave out near 5,300 requests a second. This one has a directory server of eight cores, and 24 machines of three that each keep data and serve S3.
Their 600 GB must hold about 340 during the load and 310 at the end. At 250,000 rows a second and 4.8 bytes for each inserted, each takes in about 26 MB/s to keep and as much to pass on.
There is still only one directory server, and we do not know how much it gains from more cores.

## Loading

We meant to load by [bulk import](../handoff/bulk-import.md), and `tidewater bench --import` now can. **At this size it would take about four hours, so the run loads through the log.**
Each task of a shuffle reads every file of the stage before, in three or four requests. We counted an index node's ranged reads, once each, with a folder as the store and `TIDEWATER_SEAL=4000,2s`, which makes regions, chunks and buckets 25 times smaller.

| Rows | Stand for | Chunks | Regions | Ranged reads |
|--:|--:|--:|--:|--:|
| 100,000 | 2.5M | 19 | 51 | 6,073 |
| 200,000 | 5M | 39 | 102 | 22,903 |
| 400,000 | 10M | 77 | 207 | 87,308 |
| 800,000 | 20M | 154 | 408 | 338,168 |
| By the square | 300M | 2,300 | 6,100 | 76 million |

| Option | Verdict |
|---|---|
| Import all | Four hours at 5,300 requests a second. The design's own estimate had counted only one request for each pair of a chunk and a region |
| Import some, and insert the rest | Built, as `--import-rows`. At that rate of requests it beats 250,000 inserted rows a second only up to about 25M rows, which saves seconds |
| Cache the files' directories | A quarter of the requests, which is still an hour. Not built |
| A second level of shuffle | The real cure, and not built. Even without it an import moves about 11 times its rows' bytes through the store, counting the files and the query nodes' loading. That is 1.7 TB, or 15 to 28 minutes at the 1 to 1.9 GB/s that such a store has given |
| **Insert 260M, and reach 300M during the trials** | Chosen. Only three gateways run meanwhile, so at 250,000 rows a second a lead sends 108 MB/s |

**We guessed that an imported collection would hardly compact, since all its regions are new. At a small size that was wrong.** With those small regions we loaded 200,000 rows each way and inserted 28% more, as the plan does.
The next 42% then rewrote 1.28, 1.45 and 1.35 rows for each inserted, by thirds, after an import, and 1.39, 1.31 and 2.01 after inserts. Each is one run. The window must stay within 1.16 to 1.74, which the second did not.

## The steps

Each is one command of [`step.sh`](../../scripts/large-run/step.sh), given on every machine. The traffic of `age` goes on through the trials and the drains, so a trial is only a look at its latest intervals.
It pauses when `measure` takes over, and while a window's rows are read back and its recall is scored.

| Step | Minutes | Cores held | Core-hours |
|---|--:|--:|--:|
| The machines, and `start` | 5 | 336 | 28 |
| `load`: 260M rows, and their compaction | 28 | 336 | 157 |
| `age`, with trials at 192, 160 and 128 cores, and `retire` between them | 18 | 304 | 91 |
| `measure`: a minute of warm-up, the window and the audit; then `check` | 36 | 240 | 144 |
| `real` | 9 | 240 | 36 |
| `collect` | 3 | 240 | 12 |
| All | 99 | | 468 |

A window on 192 cores adds 51 core-hours. Of 600, that leaves a quarter of an hour for mistakes.

A trial holds if, for two minutes after the regions have settled, no call fails, nearly every interval has a strong p99 under 65 ms, and the backlog is flat. The rest of the 80 ms is for the faults.
If 192 cores do not hold, take profiles and spend up to ten minutes on the table below. Then run the window there, or give the machines back if calls are failing.

| Minute | Fault |
|--:|---|
| 2 | A leader's machine paused for 10 s |
| 3 | A gateway killed, and restarted after 30 s |
| 4 | 100 ms of delay on a leader's machine, for 20 s |
| 5 | 5% loss on a leader's machine, for 20 s |
| 6 | A leader's machine cut off for 10 s |
| 6½ | A query node killed, and restarted empty a minute later |
| 10 | The power cut for 20 s on the machine of a leader and the coordinator |
| 16 | A leader's machine destroyed, and replaced by an empty one a minute later |

`leaders` is recorded before each fault of a leader, since leads may not have spread out again. Unlike in the first run with these faults, no machine has both logs and rows.

## What to change first

[`slowest.py`](../../scripts/large-run/slowest.py) gives the slowest reads with their gateway and longest stage. **The log of slow queries does not name the node that a read waited for, and has no writes.**
So every node is asked for a trivial page about 40 times a second, and the script names the one that stood still for longest at that time. That is a suspicion, and it misses a slow or broken link.

| Miss | Look at | Change first |
|---|---|---|
| The load is under 150,000 rows a second | The store's machines, and then the leaders' links | More machines that serve S3, which needs the nodes restarted, so decide in the first three minutes. Or retire a gateway |
| Only strong reads and writes are slow, in `snapshot` | The suspect's stolen time | Replace that stream machine, before the window |
| The same, with no suspect and leads going round | `tidewater_stream_leader_stalls_total`, and stream nodes that send over 130 MB/s | Retire a gateway, which shortens every feed |
| All levels are slow, in `query nodes` | Query machines over 70% busy | `rejoin` query machines. If only one is busy, retire it |
| All levels are slow, in `queue`, `request` or `read replica` | Gateways over 70% busy, and the backlog | With a flat backlog, `rejoin` a gateway. Otherwise see the next row |
| The backlog rises, or inserts are slowed | The link of the index node that seals, and then the store's time for a request | Index machines of eight cores, since such machines have sent 385 MB/s |
| Debt rises while seals are on time | The other index nodes' links | `rejoin` the fourth index node, and give up a query machine for it |
| Compaction is under 1.16 in the trials | The rate of `tidewater_index_rewritten_rows_total` | Age for longer, at 2.3M rows a minute. Never ask for a full compaction |
| The generators are over 10 ms late at p99 | Their machines' stolen time | Their number is fixed by the load, and their ledgers are on their disks. Report it |

## What was rehearsed

[`rehearse.sh`](../../scripts/large-run/rehearse.sh) ran the steps on a share of four busy cores, with 19 hosts as network namespaces, 60,000 rows, 50 queries a second and a window of 90 s.
It had three store hosts, two generators, four shards and six of the faults. It ran three times as the scripts grew: twice with half of the rows imported, and last with none. Only the last had `rejoin`, and one line of `collect` was changed and tried by itself afterwards.
Every step worked each time, every promise held, and every key read back correctly. The limits on latency, steadiness and compaction were waived. Traffic paused for 1 to 2 s when `measure` took over.
`slowest.py` named the paused leader as its suspect, and did not name the one that was cut off. Apart from that, an import of the marketplace's rows was killed and resumed, and its keys read back correctly.

Not rehearsed:

- Separate machines, host names in place of addresses, and anything about speed or size.
- Delay and loss, which this kernel cannot add, and a real power cut. The faults came from signals and a bridge, and not from the means that the run will use.
- That pause with 100M rows in each ledger. Over 6 s makes compaction rush, and the warm-up is only a minute.
- The wide rows, which need zones, and 600 machines. The steps know nothing of zones.
