# Filtered search, and ranges

## The problem

A filtered search was right, but visited every cell and decoded a row's attributes to test it. The
aim was a recall of 0.95 at 10M rows for filters that pass from half the rows to one in 10,000,
whether or not they go with the vector, and down to 1% a third of the unfiltered throughput. Filters
differ from query to query, so nothing may be kept for one filter, and a collection that is never
filtered must pay nothing.

## How far to search

The k nearest of a share s of the rows are among the k/s nearest of all, and the cells needed had
been found to grow as the cube root of k. So a cell counts as the cube root of the share of its rows
that pass, and a search goes outward until the count, its *worth*, reaches the effort that the
[tuner](recall-tuning.md) gives an unfiltered one. A cell in which nothing passes counts for nothing,
so a filter that excludes the query's neighbourhood needs no case of its own.

The gateway has the routing table and the query nodes have the rows. The first round is a slightly
wide ordinary search, and its reply says what the cells were worth. That sizes the second. If it would
be too wide, every region is asked, and each node orders by itself the cells that its scalar indexes
name. It stops early once it has gone three times as far as the last row that it gained.

These were considered, and not built:

- **Guess the selectivity**, from a sample or from the last filter of that shape. It saves a round,
  but `category == 7` is dense near one query and absent near the next, and no guess can know.
- **Always let the nodes choose.** One round, but every search then asks every node.
- **Tune filtered searches apart.** Near and far filters have one shape, so the tuner would meet the
  target on their average and miss it on the far ones.

## How to test a row

A [column](../internal/filter/column.go) has two bytes for each row, in the order of the cell's
codes. They are an order-preserving mark against some 2,000 sampled bounds, so a new value never
needs a new code, and a common one is known exactly. A mark says yes, no or perhaps, and only the last
reads the row. The column also has, for each code, the set of cells where it occurs, which is the scalar
index for rare values. Sorted postings would be more exact, but cannot be appended to, and a range that
passes a tenth of 10M rows would have a million of them to read.

Searches make and extend the columns, so there is no file format, setting or step of the handoff.
Whatever the marks say, a row is matched against the real filter before it can be returned.

## Wrong guesses

These are from 2M rows unless they say otherwise, and a machine at five times its capacity.

**The cube root alone is not enough for filters that go with the vector.** The first version (5280652
has the second) had a recall of 0.96 or more for unrelated filters, but 0.901 for a tenth of the rows in
other categories, and 0.931 for the far half of the space. The routing table gives a query in a tight
cluster few cells, which is just wrong when the cluster fails the filter. Now the gateway compares the
worth with what an even spread of the same rows would have, and an uneven filter gets a larger, fixed
quota. Twice the effort gave 0.970 and 0.952; 2.6 times, with a sharper test, gave 0.973 for the far half
at 10M. Trimming that and the nodes' own quota to 2.3 gave 0.942 for the farthest tenth, so it went back up.

**Doubtful rows are dear.** With marks of 12 bits, reading the rows at the two ends of a range took 20%
of a node's time at 1% and 43% at 0.01%: four cache misses each. Four more bits divide each gap between bounds.

**A table of verdicts for each code** (5280652) took 23% of a node's time for the query's own category.
A kernel that compares 32 marks at once replaced it, and is under 6% in a like profile. The table is left
for long lists.

**Searching every region to a fixed quota** gave a recall of 0.996 for the query's own category: wasted
work. Hence the rule for giving up.

## Ranges

`radius` only cuts the answer short. `range_filter` excludes the nearest rows, which the index cannot
do: its shortlist prunes by the kth best so far, and a row that later proved to be below the floor would
already have pushed out others. So the gateway asks for 4, 32, 256 times as many rows, uses only the better
half of an answer, and in the end searches exactly.

## What is left

- **A cold field.** The first searches by a field build its columns. At 10M rows and 700 to 1,200 filtered
  queries a second, that had searches refused as overloaded for several seconds. It recurs when a query node
  restarts, and after ten minutes in which other fields were used and that one was not.
- The quotas are constants fitted on one synthetic data set, with three query nodes. Only the effort that they
  multiply is tuned, and no metric reports filtered recall.
- A search of every region asks every node for the whole quota, so its cost grows with the cluster.
- Counts, queries and deletes by filter still read every row, and a get still asks for every region.
