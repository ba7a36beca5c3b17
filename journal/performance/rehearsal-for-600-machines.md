# A rehearsal for 600 machines

A run on 600 machines leaves time for one try. So [a script](../../scripts/many-nodes.py) grows a loaded cluster of processes on one machine, and counts what each role spends.
[Hundreds of gateways](../cluster/hundreds-of-gateways.md) and [levelling searches](../cluster/levelling-heat.md) have what it led us to change.

    unshare --map-root-user --net scripts/many-nodes.py FOLDER TIDEWATER

There are 2M rows in about 2,300 regions, and 500 queries a second with their writes. Seals shrink with the rate, so views come about as often as at the full load.
At each size eight faults follow in 40 s: a query node, a gateway, a shard's leader, an index node and the coordinator are killed, and a query node, an index node and a read replica are paused.

## What we gave up to fit 14 cores

- **Gateways.** With 196 of them among 1,000 nodes, growth took 134 s, and the cluster used 9 cores before any traffic. It collapsed at 100 queries a second, and did not recover in the minute left. No wrong answer was seen, but that run never reached its faults or its audit.
  The most that have passed are 56, among 300 nodes, asking for a recall of 0.8.
- **Recall.** These regions have eight cells, so a default search makes 25 calls even with 63 query nodes. We ask for 0.6. These runs say nothing about recall.
- **A cold start.** New gateways probe more cells, and sample often. The script begins at a fifth of the rate, as a real run should.

We changed these between tries, because the earlier ones saturated the machine.

## Results

**No answer was wrong and no row was lost at any size.** Each column is one run on 14 cores of a busy 32-core virtual machine, with a folder in memory as the store. The last three are of 78d1080a, and the first is a few commits older.

| Nodes | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| Gateways, query nodes | 7, 13 | 7, 83 | 8, 274 | 29, 953 |
| Seconds to start the new nodes and spread the rows, without traffic | | 11 | 6 | 30 |
| Calls a query, those to replicas and for samples included | 3.4 | 6.1 | 8.0 | 17.5 |
| Strong median, p99 in ms | 3, 9 | 3, 16 | 4, 99 | 21, 916 |
| Bounded | 2, 12 | 2, 15 | 3, 101 | 20, 865 |
| Delete | 2, 8 | 3, 15 | 3, 74 | 13, 685 |
| Calls that failed during the faults | 0 | 0 | 0 | 2,509 |
| A gateway's cores, messages a second, kB/s | 0.08, 275, 253 | 0.10, 467, 366 | 0.12, 704, 388 | 0.09, 1,006, 232 |
| A query node's | 0.044, 96, 68 | 0.012, 34, 10 | 0.009, 24, 21 | 0.007, 26, 14 |
| A stream node's, of 3 and then 6 | 0.26, 1,826, 986 | 0.34, 1,843, 1,030 | 0.21, 1,148, 621 | 0.24, 1,866, 901 |
| An index node's, of 4 and then 9 | 0.03, 3, 371 | 0.02, 18, 316 | 0.01, 38, 177 | 0.02, 130, 371 |
| A meta node's | 0.05, 17, 575 | 0.11, 66, 577 | 0.25, 307, 1,063 | 0.45, 699, 861 |

**At 1,000 the cores were saturated, and an eighth of the queries failed during the faults.** Some also failed in the first seconds of traffic. Hedges and pings swell that column's counts. In an earlier run of that size a fifth failed, and again nothing was wrong or lost.
It grew straight from 30 nodes in 41 s. At 300 and 1,000, regions were moving to level the searches during the calm window.

Meta and index nodes' messages still grow with the query nodes, as they must, but a meta node needs only half a core at 1,000, the planner included.
A query node took 28 MB, and a gateway 98.

### From 2 gateways to 32

We repeated [the trial at 768 dimensions](../cluster/stateless-gateways.md#measurements) that had missed, three times alternately, for 20 s each on four cores of their own.

| | 2 stateless gateways | 32 |
|---|---|---|
| A stream node's messages a second | 1,308, 1,334, 1,353 | 1,423, 1,507, 1,453 |
| Its kB/s | 2,246, 2,521, 2,630 | 2,458, 2,551, 2,545 |
| Median delete, ms | 3.9, 3.1, 3.3 | 4.3, 3.9, 3.5 |
| Delete p99, ms | 15, 10, 14 | 27, 31, 14 |
| Cores busy | 1.2 | 1.7 to 1.8 |

Messages now grow by a tenth, and that is the 120 more polls. **The p99 still grew by more than a quarter in two pairs of three.** We suspect 30 more processes that wake for the same view on the same four cores, but have not shown it.

## The layout for 600 machines

| Machines | Cores each | `--roles` | Why |
|---|---|---|---|
| 3 | 4 | `meta` | Each used half a core with 1,000 nodes |
| 6 | 8 | `stream` | Three shards, and six read replicas, which needs at least 192 gateways |
| 9 | 8 | `index` | Eight get jobs. Three hand out deltas, and one of those does nothing else for the planner. Each serves 26 gateways |
| 230 | 1 | `gateway` | A call costs about as much at each end, and a gateway also routes and serves clients |
| 352 | 1 | `query` | About 0.7 GB each, and up to 2 |

These predictions are for the full rates, from the counts above and 13 calls a search. That figure is the least certain: the [earlier run](six-hundred-machines.md) made 11 with 295 nodes, and searches now probe more cells.
Messages and bytes are those that the transport sends, so they leave out etcd, the store and clients.

| Each | Messages a second | MB/s | Mostly |
|---|---|---|---|
| Gateway | 1,700 | 1.2 | 109 queries of 14.5 calls, 24 polls, and hedges |
| Query node | 940, and 1,800 on the hottest | 0.43 | Replies, and rows lent to compaction |
| Stream node | 9,400 | 45 | 6,250 calls, 920 polls, the logs and six feeds |
| Index node | 210 | 39 | Compaction's outputs, deltas and centroids |
| Meta node | 300 | 2 | Shares and Prepares |

At 220 to 370 µs a packet, packets alone take 40 to 65% of a gateway's core, and of the hottest query node's. **Gateways are the likeliest to run short,** so let step 5 set their number.

## The steps

1. Run `scripts/large-run/rehearse.sh` and this script on the commit. Start the store, the load and the 18 large machines, with the `query` role on the index nodes too. Run `machine.py` everywhere.
2. Load with `tidewater bench --state`, and age with `--soak`, as `rehearse.sh` does.
3. Add 50 query nodes, and time them. Then add the rest, with no traffic, since moves are three times as many then. Wait for `tidewater status --brief`, and drain any node that it keeps naming as the emptiest.
4. `tidewater drain` the index nodes, restart them without the `query` role, and `drain --undo` them. Only then start the gateways, within two minutes of one another. They read 124 GB from the index nodes.
5. Offer 2,500 queries a second for a minute, and then 12,500. Use `rates.py` to check that `tidewater_search_nprobe` is alike on the gateways, and that messages are in proportion to the table.
   If one kind of small machine is much busier, change the roles of some, but keep 192 gateways.
6. Stop the load until `status --brief` says "settled". The weights stand, and the moves that level searches then go at full speed.
7. Raise the rate through 18,000 to 25,000, and measure, with `tidewater check` and the faults. Keep the coordinator alive until then, since its successor starts without the weights.

None of these steps has been tried on separate machines with this design. Loopback has no cold links, so watch the first full samples of recall: they use the Bulk lane, which gateways do not keep warm.

## The plan, as steps of one script

This was added once [`step.sh`](../../scripts/large-run/step.sh) could grow a cluster. A node has the role of every list in the layout that names it, so growing is an edit of those lists.

**The question:** do 600 machines, of which at most 18 have more than one core, take the full rates at 300M rows for ten minutes while machines are killed, paused and slowed?
The last such run missed because of [packets at the gateways](six-hundred-machines.md#the-bottleneck-was-packets-at-the-gateways), and loopback cannot show whether 230 stateless ones cure that.

The layout is the one above, with `METAS`, `READ_REPLICA=remote`, `SHARDS=3` and `WINDOW=600`. The store has 80 cores, and the generators and the checker 32.
Put all but about ten small machines of each kind in `BRIEF`, or their results come to hundreds of megabytes. Those keep only their last 15 minutes, so `collect` as soon as the window ends.

| Step | The lists | Minutes | Cores held | Core-hours |
|---|---|--:|--:|--:|
| `start` | The index machines and 50 small ones are query nodes, since the nine alone would fill their disks. The meta machines are the gateways | 5 | 294 | 25 |
| `load` 300M rows, and their compaction | | 40 | 294 | 196 |
| Add 532 machines | | 6 to 27 | 826 | 83 to 372, and 35 to set them up |
| `start`, `settle` | All 352 query nodes | 4 | 826 | 55 |
| `retire` and `rejoin`, three index nodes at a time | They are no longer query nodes | 4 | 826 | 55 |
| `upgrade` each meta node, then `age 2500`, `age 12500`, `rest`, `settle`, `age 18000`, `age 25000` | The 230 gateways replace the meta machines | 6 | 826 | 83 |
| `measure`, `check` | | 14 | 826 | 193 |
| `collect` | | 3 | 826 | 41 |
| All | | 82 to 103 | | 766 to 1,055 |

The range is the speed at which machines start: 100 a minute at best, and 20 last time. **Add them in batches of 100, and stop if the first takes over three minutes.** By then the run has cost about 260 core-hours.
Give up too if 12,500 queries a second leave the median gateway over half busy, since the window would then only repeat that.

| Minute of the window | Fault |
|--:|---|
| 1 | Five query nodes killed, and restarted empty after a minute |
| 3 | Five gateways killed, and five query nodes paused for 10 s |
| 5 | 100 ms of delay on five query nodes and a gateway, for 30 s |
| 6 | A leader's machine paused for 10 s |
| 8 | An index node killed |

`PLAN=growth` [`rehearse.sh`](../../scripts/large-run/rehearse.sh) takes those steps in that order with 14 nodes, 60,000 rows and 50 queries a second, and then kills or pauses a node of each role but meta.
Every step worked and every promise held, with the limits on latency, steadiness and compaction waived. It says nothing of speed, of cold links, or of how long a step takes on 600 machines.
