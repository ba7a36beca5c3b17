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

At 0fce625, with 10.3M rows under churn, three query nodes, and 450 queries a second for 6 s a filter:

    tidewater bench --cluster DIR --rows 10000000 --rate 450 --filter none,price:0.01,other:0.1

`price` is unrelated to the vector, `own` includes the query's category, `other` excludes it, and
`opposite` is the far end of the space. Each entry is recall@10 from some 320 queries (standard error
0.004 at most), then milliseconds of CPU a query in all roles, and in brackets the query nodes' part.
Three unfiltered runs among these gave 0.959 to 0.962, and 2.5 to 2.9 (0.75 to 0.84).

| Passing | `price` | `own` | `other` | `opposite` |
|---|---|---|---|---|
| 50% | 0.968, 3.3 (1.4) | 0.985, 5.8 (3.2) | 0.975, 7.1 (3.9) | 0.984, 5.9 (3.6) |
| 10% | 0.980, 4.6 (2.7) | 0.991, 7.7 (4.7) | 0.984, 7.8 (5.5) | 0.974, 7.8 (6.0) |
| 1% | 0.981, 5.9 (3.3) | 0.990, 6.8 (4.5) | 0.991, 7.7 (5.6) | 0.973, 8.3 (6.2) |
| 0.01% | 0.998, 8.0 (5.9) | 0.997, 7.6 (5.3) | 0.994, 7.7 (5.8) | 0.994, 7.2 (5.0) |

Recall is met everywhere, and no answer was short or had a row that fails its filter. **A third of the
throughput is not shown.** The machine was at two to four times its capacity, and at so low a rate
idle costs swell the unfiltered figure and flatter the ratios, which are 1.3 to 2.3 for `price` down to 1%
and 2.2 to 3.2 for the rest. Applying each role's ratio to its cost on a quiet machine near saturation
suggests about 2.9 for `price` at 1%, and 3 to 4.5 for filters that go with the vector. Those pay for a
first round that finds little, the distance to every cell that has a passing row, and the whole quota on
each node. The recall to spare suggests that the quotas could be cut by a quarter.

On a quiet machine (80ac686, six cores, 1.1M to 1.4M rows, 1,500 queries/s, one run each) a query cost 1.30 ms
unfiltered, 2.16 with `price` at 1% and 2.73 with `other` at 10%, at recalls of 0.958, 0.982 and 0.990. That load
is still light.

Three indexed fields took the query nodes from 434 to 469 bytes a row for both copies, or 6 a field and
copy. An unfiltered scan of 60 cells took at best 56 µs before and 52 after; end to end, noise hid any change.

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
- Counts, queries and deletes by filter still read every row. A get [no longer](get-by-id.md) asks every region.
