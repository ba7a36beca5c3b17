# Levelling searches as well as rows

## The problem

Among hundreds of query nodes, each holds one small neighbourhood. In [our model](thousand-nodes.md#popular-queries-on-one-core-nodes) the hottest had four to five times the median calls, and more copies of hot regions hardly helped.
What saved it was that each of twelve gateways put several calls in one packet. With 230 gateways no two calls will share one. The mean node will then have 920 calls a second, and one core can take about 2,500.

## Options

| Option | Verdict |
|---|---|
| Replica groups | They need four times the memory. Not built |
| Keep the rows level, and swap hot regions for cold ones | It needs no memory, but scatters the neighbourhoods that most searches visit. Not built |
| **Weigh a region by its probes as well as its rows** | Chosen. Placement itself is unchanged, each node keeps one neighbourhood, and two copies suffice |

Probes count for 60% of [the weight](../../internal/role/coordinator/planner/heat.go), so no node should have over 1.15/0.6 times the mean probes, or 1.15/0.4 times the mean rows.
They count for less if the nodes report little spare memory, and for nothing with up to 100 query nodes. Four billion rows would get little of this, but their nodes have many cores.

- A reading is averaged over a minute, and a compaction's outputs inherit it.
- Without traffic the last weights stand.
- A new coordinator levels nothing for up to 25 s, until it has its own readings. It would otherwise move everything back. `status --brief` says "settled" meanwhile.

**A mistake.** The first version made these moves as fast as it makes repairs. With 1,000 processes that was a move on nearly every node at once, and the cluster collapsed as they began.
While searches run and the nodes stay the same, there is now one move for each 16 nodes.

## Results

Each figure is the highest node's, as a multiple of the mean.

| | By rows alone | With probes |
|---|---|---|
| The planner's test, on a fake clock with 120 nodes: probes | 4.24 | 1.72 |
| Its rows | 1.23 | 1.92 |
| 108 real query nodes, 2M rows, after 110 s of 170 queries a second: calls | 2.34 | 1.89 |
| Their processor time | 1.75 | 1.38 |
| Their rows | 1.15 | 1.17 |
| Their calls in all, each second | 1,901 | 1,883 |

**The real figures are weak evidence.** They are one run each, side by side on busy cores, with different traffic. An earlier pair showed no gain, at 29 and 31 messages a second on the hottest node.
It asked for a recall of 0.7, and may have had too few probes for any reading.
In the [rehearsal](../performance/rehearsal-for-600-machines.md) with 274 query nodes, the moves ended about a minute after traffic began. Nodes then held 6,000 to 22,800 rows, and the busiest used 1.4 times the mean processor time.
Calls are less uneven than probes, and are what a small node pays for, so counting them might do better.
