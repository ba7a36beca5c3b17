# A plan for wide rows in three zones

This was written before the run. **Every figure is arithmetic from runs at 128 dimensions,** and nothing here has been tried on separate machines.

## The question

Do 30M rows of 768 dimensions, with [a real spectrum](../search/real-spectrum.md), take 12,500 queries, 30,000 inserts and 7,500 deletes a second for ten minutes on 96 cores, through the loss of one zone of three? If not, what binds?

One machine cannot say. Its loopback has no limit like a link's, and links are what we expect to bind: **the rates are half the full load's, but the rows are 92 MB/s against 32.**

## The layout

The cluster begins with 180 cores, and is drained to 96. The store (80 cores), three generators and a checker (8 each) are in no zone, since the store has one directory server and is not under test.

| In each zone, machines × cores | At 180 | At 96 |
|---|---|---|
| Stream, one with meta | 2 × 6 | 1 × 6 |
| Gateway, with its own read replica | 2 × 8 | 1 × 8 |
| Query | 5 × 4 | 3 × 4 |
| Index | 2 × 6 | 1 × 6 |

The layout sets `CATALOGUE="--dim 768 --text"`, `ROWS=24000000`, `RATE=12500`, `SHARDS=6`, `WINDOW=600` and each machine's `ZONE`. The trials add a million rows a minute, so the window runs from about 30M to 40M.
Six shards divide evenly among three leaders and among two.

Machines of four cores have sent 130 to 200 MB/s, and those of eight 385. We have not measured six. These are the needs [as they were counted for the full load](plan-for-the-full-load.md#links):

| | At 180 | Less a zone | At 96 | Less a zone |
|---|--:|--:|--:|--:|
| A stream node sends, MB/s | 123 | 138 | 153 | 138 |
| The index node that seals | 276 | 276 | 276 | 276 |
| Each other index node, for compaction's 400 | 80 | 133 | 200 | **400** |
| A query node's disk, GB of 25, at 1,576 B for each of two copies of 40M | 8 | 13 | 14 | 21 |
| Query machines busy, at the cost of 128 dimensions and a core for each tunnel | 57% | 73% | 78% | **104%** |
| Gateways busy, likewise | 45% | 61% | 77% | **109%** |

**We do not expect 96 cores to pass.** Even at the last run's costs for narrow rows, 1.5 ms on query nodes and 1.2 on gateways, two zones are full. A query would have to cost about half as much, and one index node would need more than any link has carried.
The seals' 276 MB/s may bind at 180 cores too. If the first trial shows a rising backlog, replace the index machines with ones of eight cores before anything else.

The disks set the number of query machines. With two in each zone, the four that were left would need 32 GB each. No node has room for all its float32 vectors as well, so this also tests [refinements alone](../../docs/operate/disks-and-overload.md#vectors-of-large-collections).

## The steps

| Step of [`step.sh`](../../scripts/large-run/step.sh) | Minutes | Cores held | Core-hours |
|---|--:|--:|--:|
| The machines, and `start` | 5 | 292 | 24 |
| `load`, through the log at the full load's 130 MB/s, and its compaction | 14 | 292 | 68 |
| `age`, and a trial | 6 | 292 | 29 |
| `measure` at 180 cores, and `check` | 14 | 292 | 68 |
| `retire` down to 96, `settle`, and a trial with `age 12500 --soak` | 8 | 292 | 39 |
| `measure` at 96, if the trial held | 14 | 208 | 49 |
| `collect` | 3 | 208 | 10 |
| All | 64 | | 287 |

The first window takes the rows to 40M, so the second is harder than was asked. If the first trial leaves the machines under a third busy, skip the first window.

In the third minute, cut off the zone that has the coordinator, and in the eighth let it back. Five minutes covers the 20 s for which [a mass loss is doubted](../cluster/zones.md), the minute after which logs double up in a zone, and the making of second copies.

## What was rehearsed

`PLAN=wide` [`rehearse.sh`](../../scripts/large-run/rehearse.sh) ran once on a share of a busy machine, with 30,000 rows, 30 queries a second and one node of each role in each zone. One zone was cut off for 20 s, and then another was killed for 20 s.
Every step worked and every promise held. The limits on latency, steadiness and compaction were waived, and the p99 was 273 ms for strong reads and 354 for deletes.

Not rehearsed: anything about speed or size, an outage long enough for logs to double up, full disks, and draining with zones.
