# Queries with a limit

## The problem

`query(limit=10)` returns the ten lowest keys. `offset` and the iterator rely on that order, so a node cannot simply stop at
the first ten rows that it meets. Rows are stored by cell, and every key was compared. At 10M rows under load the query took
about 5 s. The earlier tests missed it because they check these answers on small collections, and the benchmark sent none.

We first blamed the scan alone. But one pass over the keys is far too short for that, and the code shows a second cause, though we did not count the rounds. A quarter of the benchmark's deletes take the oldest
listings, as expiry does, and those have the lowest keys. The mask hid the whole of each node's answer, so the gateway asked again for four times as
many rows, and from the third round sent the whole mask. More of the lowest keys were deleted during each round, so slow rounds bred more rounds.

## The options

- The key index is a hash table, and has no order.
- A sorted list of each region's rows costs four bytes a row and a sort at every load, for all collections, and deltas would leave it out of date. We did not build it.
- One lowest key for each region is soon a deleted one, and then rules out nothing. We use it only to order the regions.
- A [zone map](../../internal/role/query/sealed/lowest.go) with the position of the lowest key of every 64 rows costs one byte for those rows, and only grows, like the columns. We chose it.

Comparisons of the key in a filter also give a range, so an iterator's page tests the filter only on rows that may be in it. Scalar indexes are used only
after 65,000 rows have been tested, so a query that ends sooner has none built.

On the gateway, a short scan's [second round](../../internal/cluster/reader/lowest.go) asks for 4,096 keys and nothing else. The attributes and vectors of the rows chosen are read
afterwards, since a vector may cost a read from the object store. The first version of this crashed gateways in the fault scenario `every-workload-in-a-storm`,
because an iterator's copy of its view had no schema. The unit test had used an ordinary view, and now uses that copy.

## Results

These are the runs of [the exact search](exact-search.md), which has their conditions and their effect on the p99. Times are in ms, for ten queries.

| Build | Median | Longest |
|---|---|---|
| 407823f, beside exact searches that read every original (two runs) | 4,862 and 4,669 | 5,042 and 8,446 |
| The same scan, beside exact searches by bounds | 709 | 780 |
| With the zone map (three runs) | 184, 185 and 185 | 199, 200 and 216 |
| With the second round of keys alone, and other changes of that day (two runs) | 155 and 162 | 183 and 186 |

On one core of another machine, a node of 5M rows gives 13 keys in 4.7 ms, and 4,096 in 27 ms, most of which is sorting. If the lowest 3% of the keys are dead but
not yet compacted, most zones must be read, and 13 keys take 8 ms. So the cost still grows with the rows, at 1 to 2 ns each. An iterator's later pages
cost the same, because every zone has a key that an earlier page returned.

`count(*)` without a filter already added up the regions' counts, less the keys changed since the frontier, so we left it alone.
The zone map replaced the test of keys inside the general scan, which now serves only counts and regions of another metric.
