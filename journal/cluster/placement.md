# Which machines hold a region

## The problem

On small machines a message costs more than a search, so a query should visit few of them. Loads
must also stay level, a node that joins or dies should move only its share, and regions split all
the time.

## By hash, and by vector

Both were built on one frame: start from where the copies are, and send a copy to the cheapest node
that is within 15% of the mean load. They differ only in the cost. The first was a rendezvous hash
(23f6a1b, removed in 5195113). The second is the distance from the region's middle to the mean of
the node's rows. Each view carries that middle in 132 bytes, so a new coordinator reads no files.

To get enough regions, cells were shrunk to 4 rows: 1M rows then make 1,464 regions and 230,000
cells, the shape of about 64M. A query at effort 160 touches 32 regions. Machines visited, with two
copies and a greedy choice of owners, over 1,000 queries (at 8c5e14f, with only outlying cells
evicted; `BenchmarkChurn -rows 1000000 -shrink 64 -effort 160 -churn 0 -drift 0 -hosts 100`):

| Machines | By hash | By vector | By hash, 95% of the cells | By vector, 95% of the cells |
|---|---|---|---|---|
| 3 | 1.96 | 1.60 | 1.87 | 1.34 |
| 16 | 8.5 | 4.5 | 6.3 | 3.1 |
| 100 | 20.2 | 10.0 | 15.0 | 6.6 |
| 600 | 29.5 | 23.4 | 22.6 | 17.3 |

Placing by vector halves the visits at 16 and 100 machines. At 600 each has only five regions, and
little is left to gain; with 2,053 regions it was 20.7 against 31.7. Most of the saving against
visiting everybody comes from regions being neighbourhoods at all, which the hash shares.

The table places all regions at once. Growing from nothing on 100 machines, with each split placed
as it came, gave 9.4, and moved 0.3 rows for each loaded. The fullest machine had 1.15 of the mean.

**A wrong hope.** With three machines and two copies, I expected one owner to cover most queries. It
covers 39% at this size (4% by hash), and 9 to 28% at 1.5M real rows, where a query touches nearly
half of the 35 regions. Each machine lacks a third of the space, and in 24 intrinsic dimensions most
queries are near all three thirds. Two always suffice. Visiting one more often would take dropping
the last few cells, or a third copy.

**End to end** we have one short comparison, on three query nodes with 1M rows at 1,000 queries/s. With
a shard's own regions placed by hash (27ad398) a query cost 3.25 ms of CPU, 0.82 of it on query nodes,
at a recall of 0.955. With neighbourhoods placed by vector (f074805) it cost 2.86 and 0.72, at 0.968.
That is one 20 s window, it changes regions and placement together, and the stream nodes' cost
differed by as much for no reason that we know. Three nodes are too few to show more.

## Staying put

- A compaction's outputs must be loaded somewhere anyway, so that is where most re-placing happens,
  for free. They keep their parent's owners unless those are full or another node is 10% nearer.
- Otherwise copies move to repair, to level the load, or to gather neighbours. Gathering was eager at
  first, and a change of one node in ten moved 139 copies where a node held 80. Without it, regions
  lay half as far again from their nodes as the test allows. It now runs only when it would save 4%
  of the whole layout's cost.
- Regions of identical rows have identical middles, and rounding sent them from node to node for
  ever: 3,640 views in two idle minutes, found by a test that was looking for endless compaction.
  Every cost now includes the sketch's own blur.

Shares now follow cores, and the whole layout is [worked out first](thousand-nodes.md#the-layout).

## Hot regions

Query nodes count the cells probed in each region. A region gains copies when one copy would take
more than half of a node's fair share of all probes, and gives them up at a quarter. Below 2,000
probes a second it never does. This is tested as a story, but has not been measured under load.
Loads are levelled by rows alone, so a machine can hold several warm neighbours and run hot.
The gateways [make up for that](thousand-nodes.md#popular-queries-on-one-core-nodes).

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### Placement

[Placement](../../internal/cluster/placement/layout.go) keeps neighbouring regions on the same query nodes, and a region's [copies](../../internal/cluster/placement/zones.go) in different [zones](../../internal/net/zone/zone.go), or failure domains.
With over 100 query nodes it [levels their searches](../../internal/role/coordinator/planner/heat.go) as well as their rows, a few moves at a time. If memory allows, a node whose regions are seldom searched then holds up to three times the mean.
A region [moves](../../internal/role/coordinator/planner/move.go) in one view, once its new owner has loaded it from its files or [copied](../../internal/role/query/sealed/borrow.go) its [encoded rows](../../internal/index/rabitq/export.go) from an old owner.

A node that is being searched [paces](../../internal/role/query/sealed/copypace.go) what it lends and copies, at 4 to 12 MB/s a core. The rate halves while over 1% of its searches take it more than 10 ms, and grows while they do not.
It reads compaction's outputs at twice that rate, or at 24 MB/s a core once they queue. A region that has no copy at all is loaded at full speed.
Under searches, lost copies are made again only after a second for each 256 MB, and at most 15 s, since their node may return with its images.
The hottest regions go first. An owner that the loss has overloaded is slow until they are copied, so it does not wait, and lends them at 24 MB/s a core.
