# Deletes and compaction

## The problem

Rows are placed by vector and deleted by key, so nobody knows which region a delete is for.
Compaction must drop dead rows without bringing one back, split regions as they grow, and keep cells
good while the data drifts, all without stopping seals. The budgets: 220 bytes of memory for each
live row where a stored one takes 186, and ten bytes written to the store for each inserted.

## Two designs

The first (759e187, replaced in f074805) made each shard's seal a region with cells of its own, and
merged them in size tiers. It is simple, but a query visits every region, so its cost grows with the
data. Now a region is a neighbourhood, and a seal adds rows to the cells that exist.

Each seal writes one delta: every changed key, and a section of new rows for each region. A region
applies it by killing and then adding. A compaction works at a stated view, and its output takes the
later deltas' kills like any other region, so it needs no lock against deletes.

What it cannot take is the later *sections*, whose cells are gone. Nor can it hand rows to a
neighbour that may be in a compaction itself. Both are solved by the **remnant**: a base file of the
rows that should leave, under the old region's ID. Replayed like any region, it gains the late
arrivals and loses the late deletes. The next seal job routes what is left along with the new rows,
and its view swaps the input for the outputs. Splitting, dissolving and moving rows next door are
thus one mechanism. There is no training step: the first seal's cells serve until they are redrawn.

A result is refused unless rows in = rows out + dropped, and unless rows out equals the live count
that a query node, by separate code, reported for the same view.

Sixteen deltas of a tier are merged into one. A merge must never straddle a running compaction's
view, or the remnant would regain rows that the outputs have.

## How it was measured

    go test ./internal/role/coordinator/planner -run '^$' -bench Churn -benchtime 1x -timeout 1h -args -rows 1500000 -effort 70 -churn 1.5

runs the real planner and jobs on a fake clock. Recall is the share of the true top 10 in the routed
cells, before any quantisation, over 1,000 queries drawn like the next rows to arrive; it repeats to
about 0.004. "Afresh" is the same rows clustered all at once. The machine was very busy (load 35 to
150 on 32 cores), so CPU figures are high and rough. Rows carry no tags, so they include routing.

## Keeping cells good

I expected the trouble to be rows whose nearest cell had come to be next door, as in SPFresh, and
evicted those that were 10% nearer to one (f074805). At 1M rows that looked perfect: 0.947 after two
full turnovers, and 0.947 afresh. But 1M rows is 20 regions, and the table opens nearly all of them.
With everything shrunk so that 1.5M rows made 2,000 regions, it was 0.830 against 0.876.

Grouping the *same cells* into regions afresh recovered much of the loss at real size, so the
regions' shapes were at fault. The table opens the regions whose middles are nearest. A region made
by repeated halving is not the set of points nearest its middle, and its far corners go unsearched.
So a cell is now dissolved if two other regions' middles are nearer to it than its own (8c5e14f).
After loading 5M rows, at effort 80:

| Evicting | Recall | Rows scanned | Same cells regrouped | Evicted, a row loaded | Job CPU a row |
|---|---|---|---|---|---|
| rows 10% nearer next door | 0.927 | 23,300 | 0.938 | 0.06 | 46 µs |
| outlying cells | 0.942 | 25,100 | 0.939 | 0.18 | 38 µs |
| **outlying cells, and rows at all nearer** (7e29f0e) | 0.950 | 23,700 | 0.949 | 0.48 | 62 µs |
| afresh | 0.949 to 0.952 | 22,500 | | | |

Scanning 45% more rows buys about 0.025, so the last saves roughly a third of a search against the
first. I nearly chose the second: with cells shrunk to 8 rows, moving single rows seemed to gain
almost nothing for 60% more CPU. Only the run at real size showed otherwise. It has since been
[made cheaper](../performance/steady-state.md#what-a-steady-state-is).

Under churn, at 1.5M rows with deletes equal to inserts, after each half turnover:

| | At rest | 0.5 | 1 | 1.5 | Afresh |
|---|---|---|---|---|---|
| Fixed categories: recall | 0.968 | 0.971 | 0.971 | 0.971 | 0.967 |
| rows scanned | 20,200 | 20,300 | 20,200 | 19,800 | 18,900 |
| Every category replaced each turnover: recall | 0.968 | 0.958 | 0.950 | 0.949 | 0.951 |
| rows scanned | 20,200 | 23,500 | 25,100 | 25,500 | 21,500 |

Churn alone costs nothing. Drifted data is harder however it is clustered, and we scan a further 19%
because new categories sit in old cells until those are redrawn. The gap is wider when a collection
mostly grows, since rewrites are then rarer: from 2M to 3.5M drifting rows, with outlying cells alone
evicted, 0.914 scanning 34,500 against 0.923 scanning 21,900. In the shrunken runs it was 0.03 too.
Rewriting sooner would narrow it; by estimate the index CPU would cancel the gain, and I did not try.

## When to rewrite

| Trigger | Why |
|---|---|
| 0.15 to 0.55 dead for each live row | disk and memory |
| 0.6 to 1.2 added for each base row | geometric growth: about two rewrites a row at any size |
| 0.3 added, once writes stop | a bulk load should end with good cells |
| 0.15 added, if one cell gained four cells' worth | near-duplicates, new categories |
| the deltas since its base outweigh all the bases | a cold region would keep them for ever |
| its cells were drawn for another metric | every query scans it whole |

Each region draws its own figure from a range, or all would come due together. The figures
below are from when the first trigger was 0.13 to 0.25, with a ceiling of 0.12 overall. It was relaxed
once query nodes freed dead rows' codes [by themselves](../search/memory.md).

Loading 1.5M rows wrote 4.2 bytes for each inserted, and 1.3 more in settling, for 45 µs of job CPU
a row. With deletes equal to inserts it wrote 7.4 to 8.9 (two of them the seal file and the delta),
for 75 to 90 µs a row. The view never had more than 35 deltas in any run.

The ceiling on dead rows holds only while compaction keeps up. In the shrunken runs the peak was
0.12 to 0.13. At real size, deleting 3.2% of the collection a second, it was 0.20, or 223 bytes a
live row, before counting regions that are held twice while they are being replaced.
The ceiling has since gone, and regions wait for 15 to 55% dead: see [Memory a live row](../search/memory.md).

## Bugs and near misses

- A lone stray row got a cell to itself, at distance zero, and so was never evicted (the first unit
  test of eviction). Thin cells are now dissolved.
- Evicted rows count as added, and added rows trigger compaction, so an idle collection could compact
  for ever. An outlying cell stays if nothing next door is nearly as good, differences within
  rounding move nothing, and the early triggers lapse 30 s after the last write. Forbidding them at
  once left regions ill formed after a load, which the growth test caught.

## What is left

Every query node reads every changed key, and a compaction reads all the keys since its region's
base. That is the cost that grows with the write rate and not with a node's share. A filter of known
keys on each shard would keep new ones off the list. In a large collection a compaction now avoids
its part by [borrowing the rows](bulk-load.md) from their owners. Large collections' compactions now avoid
the lists: see [Bulk load](bulk-load.md).

## Compactions trickle while there are searches

At 11,000 queries/s on eight cores, a benchmark saw 21 regions rewritten within one interval, and its
throughput halved. An index node runs at low priority, but each output is also loaded by two query
nodes. While a collection is being searched the planner now runs one job for each two index nodes, and
adds more only as the most urgent region falls overdue. A bulk load with no searches keeps them all.

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### Compaction

1. The [picker](../../internal/role/coordinator/planner/picker.go) chooses regions that have enough dead or added rows, or that must be rewritten to [erase](../../internal/role/coordinator/planner/erase.go) deleted rows in time.
   Erasures [start](../../internal/role/coordinator/planner/compact.go) first, then regions whose owners disagree or whose metric has changed, then damaged ones, and then those furthest past their thresholds.
   If none is due while writes go on, the nearest may be rewritten [early](../../internal/role/coordinator/planner/spread.go), so that they do not all come due together.
2. An [index node](../../internal/role/indexer/compact.go) clusters a region's live rows again. It splits a full region, dissolves a thin one, and evicts the rows that now belong to a neighbour.
   Unless the store is a folder, it borrows the rows of a region that has a checkpoint from one owner, and checks them against the digest of both. Query nodes then load the outputs from the store.
3. The next seal routes the **remnant**, the evicted rows and those that the region has gained meanwhile, along with its own. Its view swaps the inputs for the outputs, to which the later deltas apply, so a delete during the job is not lost.
4. The old files are deleted once a published view [marks them obsolete](../../internal/storage/view/files.go).

Rows in other regions stay where they are, even if a new centroid is nearer. [Routing](../../docs/design/index.md#routing) allows for that.
