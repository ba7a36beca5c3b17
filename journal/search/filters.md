# Filtered search, and ranges

**Most of this is superseded.** [When a search stops](stopping-rule.md) replaced "How far to search" and its surveys.
[Lists by value](filter-layout.md) replaced the counts for each cell, the marks' verdict of "yes", and indexes made by searches, and
has newer figures than "Measured" and "What is left". The marks themselves, and "Ranges", are still as described here.

## The problem

A filtered search was right, but visited every cell and decoded a row's attributes to test it. The
aim was a recall of 0.95 at 10M rows for filters that pass from half the rows to one in 10,000,
whether or not they go with the vector, and down to 1% a third of the unfiltered throughput. Filters
differ from query to query, so nothing may be kept for one filter, and a collection that is never
filtered must pay nothing.

Recall is met. **A third of the throughput is missed**, after two designs: see [Measured](#measured).

## How far to search

The k nearest of a share s of the rows are among the k/s nearest of all, and the cells needed had
been found to grow as the cube root of k. So a cell counts as the cube root of the share of its rows
that pass, and a search goes outward until the count, its *worth*, reaches the effort that the
[tuner](recall-tuning.md) gives an unfiltered one. A cell in which nothing passes counts for nothing,
so a filter that excludes the query's neighbourhood needs no case of its own.

The gateway has the routing table and the query nodes have the rows. The first round is a slightly
wide ordinary search, and its reply says what the cells were worth. That sizes the next *ring*, which has
only new cells, and is pruned by the best rows so far. If it would be too wide, the gateway takes a *survey*:
the scalar indexes say how many rows pass in each cell of the nearest regions, and it chooses by distance
and count together. Where filters on a field keep needing a survey, it begins with one.

The first design (0fce625, replaced in 692059e) searched the first round's cells again in the second. In place
of a survey, each node measured the distance to every cell with a passing row, and searched a quota of its own.

These were considered, and not built:

- **Guess the selectivity**, from a sample or from the last filter of that shape. It saves a round,
  but `category == 7` is dense near one query and absent near the next, and no guess can know.
  A guess now decides which round comes first, but never where a search stops.
- **Always let the nodes choose.** One round, but every search then asks every node.
- **Tune filtered searches apart.** Near and far filters have one shape, so the tuner would meet the
  target on their average and miss it on the far ones.

## How to test a row

A [column](../../internal/data/filter/column.go) has two bytes for each row, in the order of the cell's
codes. They are an order-preserving mark against some 2,000 sampled bounds, so a new value never
needs a new code, and a common one is known exactly. A mark says yes, no or perhaps, and only the last
reads the row. The column also counts each cell's rows for any range of marks,
from a table for each 200 rows or so, and lists for the two ends. Sorted postings would be more exact, but cannot be
appended to, and a range that passes a tenth of 10M rows would have a million of them to read. Counts, queries and
deletes by filter use the same columns. At 10M rows, counting 986 rows took 6 ms, and counting half of them, which
still scans, 1.5 to 4.6 s on an overloaded machine. Exact searches do not use them, and so remain a check on them.

Columns are in no file. Making one takes some 200 ns a row, so under load the first searches by a field were refused for
seconds. A field that has had `CreateIndex` is now indexed as each region is loaded, and any other by its first search.
Indexing every field unasked would have cost memory for each, filtered by or not: two fields added 14 and 11 resident bytes a row and copy,
where the first design's columns took 6.
Whatever the marks say, a row is matched against the real filter before it can be returned.

## Which cells are needed

We listed, for 400 queries over 10M rows in 39,000 cells, the cells that held the true ten, and how many rows passed
in every cell. These are the cells with a passing row that must be searched for a recall of 0.96, where an unfiltered
search needs about 130. `own`, `other` and `opposite` are explained [below](#measured).

| Order | `own` 1% | `other` 10% | `other` 1% | `opposite` 10% | `opposite` 1% |
|---|---|---|---|---|---|
| By distance | 154 | 771 | 764 | 1,216 | 1,221 |
| And the region's mean count | 147 | 625 | 619 | 991 | 1,002 |
| And whether the cell has three rows | 143 | 583 | 583 | 957 | 818 |
| And the cell's count | 127 | 478 | 488 | 441 | 447 |
| The first design sifted, empty ones too | 1,333 | 1,689 | 3,623 | 2,198 | 3,803 |

The nearest rows that pass lie on the filter's edge, scattered over cells that have one or two, and only a count for each
cell tells those from the rich ones. A rule that stops by the ratio of a cell's distance to the kth row's would save `own`
over half of its cells, but that ratio depends on the data, and it was not built.

## Wrong guesses

**Fewer cells would be enough.** A survey that gave only sets of cells left 1,600 to 2,000 to search. Counts cut those
to under 800, and at first saved almost nothing: counting took 730 µs a query. Cheaper counting, and beginning with the survey, made the gain.

**One machine would speak for another.** We tuned on a Xeon with AVX-512 and 260 MB of cache, where the dearest filters added
2.0 to 2.3 ms to a query at light load, before the last savings. On an EPYC with 32 MB, near saturation, they added 3 or more, after them. A filtered search
reads a little of many cells, and an unfiltered one streams through few.

**Scanning short codes in sparser cells** (down to a 24th, 48th or 100th of the rows, for a 12th) gained nothing.

Two bugs were caught by tests before they landed. Bounds sampled at a fixed stride kept in step with `id % 100`, and left
15% of the rows in doubt. And just after a change of metric, rows in doubt were counted as passing, so searches stopped short.

The rest are from the first design, at 2M rows unless they say otherwise, and a machine at five times its capacity.

**The cube root alone is not enough for filters that go with the vector.** The first version
had a recall of 0.96 or more for unrelated filters, but 0.901 for a tenth of the rows in
other categories, and 0.931 for the far half of the space. The routing table gives a query in a tight
cluster few cells, which is just wrong when the cluster fails the filter. Now the gateway compares the
worth with what an even spread of the same rows would have, and an uneven filter gets a larger, fixed
quota. Twice the effort gave 0.970 and 0.952; 2.6 times, with a sharper test, gave 0.973 for the far half
at 10M. Trimming that and the nodes' own quota to 2.3 gave 0.942 for the farthest tenth, so it went back up.
Raising the nodes' quota to 4 gave only 0.951 there: the fault was giving up at twice the last gain. Three times gave 0.974.

**Doubtful rows are dear.** With marks of 12 bits, reading the rows at the two ends of a range took 20%
of a node's time at 1% and 43% at 0.01%: four cache misses each. Four more bits divide each gap between bounds.

**A table of verdicts for each code** (5280652) took 23% of a node's time for the query's own category.
A kernel that compares 32 marks at once replaced it, and is under 6% in a like profile. The table is left
for long lists.

**Searching every region to a fixed quota** gave a recall of 0.996 for the query's own category: wasted
work. Hence the rule for giving up.

## Measured

`price` is unrelated to the vector, `own` includes the query's category, `other` excludes it, and
`opposite` is the far end of the space.

**The sealed side alone**, with routing and messages, in one process on a busy Xeon: 10M rows at rest and 400 queries.
Each entry is CPU as a multiple of an unfiltered search's, for the first design and then just before ceb5d0d, and the later recall.
The unfiltered recalls were 0.957 and 0.968, at efforts of 130 and 163. Single figures vary by a fifth.

| Passing | `price` | `own` | `other` | `opposite` |
|---|---|---|---|---|
| 50% | 2.0, 1.8, 0.976 | 4.7, 3.9, 0.992 | 5.5, 3.9, 0.981 | 6.7, 3.9, 0.984 |
| 10% | 4.4, 2.9, 0.976 | 8.6, 4.9, 0.993 | 11.3, 4.8, 0.969 | 14.9, 5.3, 0.974 |
| 1% | 6.1, 3.8, 0.974 | 7.5, 6.8, 0.994 | 10.6, 5.7, 0.964 | 13.6, 5.2, 0.987 |
| 0.01% | 11.4, 11.5, 1.000 | 9.6, 6.7, 1.000 | 11.0, 6.7, 1.000 | 8.8, 3.2, 1.000 |

An unfiltered search took a median of 397 µs before 692059e, and 392 at f1367bc, in seven turns each.

**The whole cluster under churn** is in [docs/performance.md](../performance/earlier-results.md#filtered-search). At ceb5d0d recall was 0.957
to 0.990. CPU a query was at best 1.9 times the unfiltered figure for `price` at 10%, 2.5 at 1%, about 2.8 for related filters at 50%,
and 3.3 to 4.7 for those at 10% and 1%. No filtered run there met the p99. We began each search near a third of the unfiltered rate
and stepped down too slowly to find a rate that passed. A first attempt with three clusters on
the machine fared worse, and lost one cluster's output, probably to a full disk.

Filtered searches missed the p99 with fewer cores busy than unfiltered ones did. One suspect was that every new view left each column a few rows short,
and searches queued to extend them. e272827 does that before the view is served.

Two runs followed that fix. Each found the unfiltered rate, offered every filter a third of it (an eighth or a fifth at 0.01%), and then moved in large steps.

- **1d2d34e** had a recall of 0.961 to 0.990 down to 1%, and 0.995 to 0.997 at 0.01%. A third passed for `price` at every share down to 1%, for every kind at 50%,
  and for `other` at 10%. It failed for `own` and `opposite` at 10%, and for all three related kinds at 1%, of which two passed at a fifth.
- **8643b35** was meant to narrow those brackets, and contradicted them. No filter passed at a third. Down to 1%, `price` passed at 16 to 29% of the unfiltered rate, `own`
  at 12 to 20%, `other` at 12%, and `opposite` at 20% for half the rows. `opposite` at 10% and 1% failed even at 12%, and `price` at 0.01% at 7%.

The search code was the same, and the cause was not found. The second run had another machine and fresh seeds, and left out the scoring of recall, which had
given each cluster some 10 to 25 s of rest between windows. So a window may have inherited the last one's overload, or shared the machine with the other cluster's. A neighbour on the host is
possible too: one cluster's unfiltered CPU a query rose by half when its best rate was tried again, though the other's did not move. Both
runs had far less compaction than ceb5d0d's, so the better figures of the first do not show that e272827 helped.

## Ranges

`radius` only cuts the answer short. `range_filter` excludes the nearest rows, which the index cannot
do: its shortlist prunes by the kth best so far, and a row that later proved to be below the floor would
already have pushed out others. So the gateway asks for 4, 32, 256 times as many rows, uses only the better
half of an answer, and in the end searches exactly.

## What is left

- **A third of the throughput**, and why the rates that pass differ up to 2.5 times between runs. They need long windows, with one cluster on the machine.
  Past saturation a filtered search also seems to cost up to a third
  more. Hedges, and reads redone by patient workers, are the suspects.
- A field without an index, a JSON path or arithmetic is still indexed by its first searches, which under load may be refused for
  seconds. So may those in the first seconds after `CreateIndex` on a loaded collection.
- The quotas are constants fitted on one synthetic data set. Only the effort that they multiply is tuned, and no metric reports
  filtered recall. `other` at 1% has the least to spare.
- A survey covers 32M rows at first and more if they have too few that pass, at a byte for each cell. None has been run above 12M rows.
- Two strings with the same 52-bit hash would let `!=` or `not in` miss a row, now in counts and deletes too.
