# Zones: surviving the loss of a rack

## The problem

Nothing stopped all three replicas of a shard, or both copies of a region, from sharing a rack. When we gave three zones to a layout of 86,000 regions
that had been made without them, 30,772 copies had to move. The earlier tests missed this because their faults took one node at a time,
or a set that was chosen by role, and no node had a place.

Nodes now take `--zone`. A node without one shares a zone with no other, so a cluster without zones meets every constraint and follows the same
code. Forty seeds of the simulator gave the same digests before and after. Counting all unlabelled nodes as one zone would have been worse:
while labels were being added, the first labelled node would have been asked to hold a copy of everything. No stored format changed, since zones live only in etcd.

## Regions

One rule was added to [placement](../../internal/cluster/placement/zones.go): a region's copies are not all in one zone. Levelling and gathering never break it, and a region
that breaks it is mended like one that lacks a copy. When both copies of a region move, the planner pairs each new owner with the old one whose departure keeps the rule.

**Unequal zones.** A zone can hold only one of a region's two copies. If it has most of the cores, equal shares are impossible, and levelling would search for moves that do not exist.
Its nodes' weights are therefore scaled so that its fair share is half. With no limit, that would give one node with a misspelt zone a copy of
the whole collection. The smaller zones take at most three times their share, which keeps every region apart down to zones of 5 nodes and 1. The figure of three is a judgement, not a measurement.

**While a zone is down** the other two take a copy each, at the usual time, since a lone copy fails with the next node. That needs 1.5 times the memory, and running
out would turn the loss of one zone into the loss of all. Estimating memory in the planner would need every collection's size and the scalar indexes, so query nodes
instead say when under a tenth of their memory is available, and are then given no more copies. Regions that are left with one copy also wait for most compactions. This has
only been tested with stand-in figures. Moves were already bounded for each node. On a fake clock, losing 70 of 210 nodes cost 1,363 moves for a third of 4,000 copies, and views were at most 3.7 s apart.
The floor was 34.5 s old at worst, because a large cluster [doubts a mass loss](../../internal/role/coordinator/planner/loss.go) for 20 s.

**Speed.** `BenchmarkFourBillionRows` works out one layout of 86,000 regions on 600 nodes. These are single runs on a busy machine, and this work is done outside the planner's loop.

| Case | No zones | Three zones | Copies moved, with zones |
|---|---|---|---|
| Nothing has changed | 0.77 s | 0.57 s | 0 |
| 200 nodes are lost | 3.4 s | 1.6 s | 57,391 |
| They return, at first | 43 and 41 s | 40 and 45 s | 49,163 |
| They return, with sampling | 6.7 s | 5.8 s | 48,982 |
| Zones are added | | 1.9 s | 30,772 |

We expected the constraint to cost time, but it rules out a third of the nodes before any distance is computed. The slow case was an old one that a returning zone makes likely:
each empty node searched every region at each step of its growth. It now searches 10,000, so smaller collections are placed as before. The price is a mean squared distance from
region to node of 16.50 instead of 16.21 straight after the return. Zones themselves raise that from 16.01 to 16.18. We have not measured what they do to the nodes that a search visits.

## Log replicas

When zone c is down, a shard on a, b and c can either wait, or put a second replica in a.

- If it waits, every acknowledged write is in two zones and the zone's return needs no moves, but the loss of one more node stalls it.
- If it doubles up, it survives one more node. But a write can be acknowledged by zone a alone, and after c returns the shard is unsafe until it has moved back.

It waits for a minute, which covers a restart, and then doubles up. A replacement that doubles nothing is made after the usual 6 s. Moving back does not wait for the 30 s of calm that evening out needs,
and moves a follower. One window remains: a replacement passes through four voters, two of them in one zone. Losing that zone just then stalls the shard until it returns, but loses
no acknowledged write. Closing it would take joint consensus.

The older scenario `cut-from-peers`, which has no zones, fell into that window once during this work, and a shard stopped for 3.6 s. It kills a node as soon as all are ready. The new replica was ready once it could vote,
but the leader removed the cut-off one only at its next tick, so two of four voters were left. Earlier runs had polled at luckier moments. The removal now follows as soon as the promotion commits, and the new replica is not ready before it.

## What the fault scenarios found

The first run of `zone-loss-machines` failed: queries stopped for 3.5 s, beginning 13 s into a partition of the coordinator's zone. We had assumed that such a coordinator
would lose its lease. But the partition cut only the nodes' own links, as a wrong firewall rule would, and etcd still reached it. It gave up on the other four nodes, and moved every region to its own zone,
where no other gateway could read them. The older scenarios that partition several nodes heal within a few seconds, before a silent node is given up.

We kept the scenario and changed the planner. If most zones have query nodes that etcd lists as alive and none of which answers, it takes the fault to be its own. It
gives up on nobody and proposes no view, and its node leaves the election for 5 s. With the same seed the longest gap in that fault was then 0.71 s. A cluster without zones still has this weakness.

Reading the gateway's hedging showed a second problem. A gateway that hears no replies, with most of five or more calls outstanding, assumed that it was itself behind and hedged none. On an idle
gateway with a third of the nodes paused, a search could then wait until the links broke. It now hedges once three checks in a row have found no new reply. Only a unit test covers this, since the scenarios have too few nodes.

The simulator found a third, in one run of 400 (seed 1004): a bounded query waited 133 ms for an election, where the limit is 100. Its gateway had no lease. It had been paused for 1.9 s
in the previous fault, had held up one delete as it stopped and another as it caught up, and so had been judged slow, which withholds leases for 3 s. That could happen without zones too, but needs
a leader to fail just then. We first forgave the earlier delay after a second of silence, which passed but missed shorter pauses. We dropped that for a fix of the cause, found separately: a gateway that returns from a stall now [catches up](../../internal/role/stream/shard/lease.go) before it has a lease.

A later run of `zone-loss` failed too: three counts and exact searches waited 3.1 to 3.3 s, until their links to the partitioned zone broke. The logs do not say why their hedges did not help. Our reading is
that the newest view had its only loaded copy of some region in that zone. Quick reads then turn to an older view, but slow ones never did, and a unit test reproduces that. Now they do, if one owner lacks the view and the other is silent.

The longest gaps through the other zones' gateways, over the first passing runs:

| Scenario | Strong | Bounded | Inserts | Deletes |
|---|---|---|---|---|
| `zone-loss`, 21 processes: kill, pause, partition, empty disks | 0.61 s | 0.09 s | 0.62 s | 1.25 s |
| `zone-loss-machines`, six with every role | 0.71 s | 0.64 s | 0.72 s | 1.33 s |
| `zone-isolated`, cut off from etcd too | 0.59 s | 0.35 s | 0.61 s | 1.24 s |
| `zone-long-outage`, 70 s, and then another zone | 0.68 s | 0.30 s | 0.74 s | 1.22 s |
| `zones-added`, then half of the machines killed | 0.51 s | 0.12 s | 0.52 s | 1.14 s |

Leases needed no change: a delete waits for all the lost gateways at once. All of these ran on one machine, with three or six gateways.

## The other roles

Meta nodes, index nodes and gateways are where the operator puts them, so the coordinator only [reports](../../internal/role/coordinator/planner/risks.go) when one zone's loss would stop them. The eight index nodes that get a large
cluster's jobs are taken from each zone in turn, so some with a warm cache survive. A query node's second source of deltas is in another zone than its first. The key directory's two holders
ignore zones, because losing both only makes a get ask every region for a while.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

| When | Regions | Log replicas |
|---|---|---|
| A node is lost | Its copies go to any zone but that of the other copy | After about 10 s they go to a zone that lacks one, normally its own |
| A zone of three is lost | Each of the other two gets a copy of everything, which takes **1.5 times the memory**. A node with under a tenth of its memory available takes no more, and those regions keep one copy | For a minute they stay where they are. Then each shard gets a second replica in one of the other zones, if there is a spare node |
| It returns | Its nodes are given their share | Doubled replicas move back at once |
| Zones are added or changed, by restarting nodes in turn | Copies that share a zone are separated, and no move puts two together | The same |
| One zone has most of the query cores | It holds only half of the copies, so the other nodes hold more: at most three times their share. Beyond that, some regions stay in the large zone | A small zone's nodes hold more replicas |

The coordinator reports whatever would not survive the loss of one zone as the problem `zone_risk`, in `tidewater status`, the console and
`tidewater_coordinator_zone_risks`. It counts only live nodes, so wait until there is none before you take a zone down. Two zones can never be safe for
a log, which needs a majority. A cluster with one zone is treated like one with none. A node without `--zone` is taken to share a zone
with no other, and is reported if others have one. `tidewater_node_info` has each node's zone as a label.
