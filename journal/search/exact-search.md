# Exact search by error bounds

## The problem

An exact search read every row's float32 from the query nodes' disks. That took 8 to 23 s at 100M rows. It also had to
change before query nodes could stop keeping float32, since an original then costs a read from the object store.
No earlier test showed the cost: the fault suite checks exact searches on at most 200,000 rows, and the benchmark sent none.
`tidewater bench --full-reads` now sends them under load, and compares them with brute force.

## What we built

The ordinary search already prunes by codes, but its bounds hold only with high probability, so they are of no use here.
[The new bounds](../../internal/index/rabitq/bounds.go) always hold. A row lies within the cell's radius of its centroid, within its
stored norm of that centroid, and within half a step in each coordinate of its decoded fine code. A wide row's coarse code already
stored its true error. The triangle inequality, or Cauchy-Schwarz under IP, turns each of these into an interval around the distance.
The only new memory is four bytes a cell, for the radius.

The intervals enclose the float32 that `Metric.Distance` returns, so they allow for the worst rounding and for underflow. Where
a step overflows they rule nothing out. A node visits its regions nearest first, keeps the kth least upper bound as its limit, and
[reads the originals](../../internal/role/query/sealed/exact.go) of the rows whose lower bound is within it, in batches that double.

The gateway [first runs an approximate search](../../internal/cluster/reader/exact.go), and sends its kth distance plus 2% as the limit. It
checks that the exact answer lies within that limit, and otherwise asks again without one, so the guess cannot make an answer wrong.
Filtered searches skip this step, because the approximate search may test as many rows, and would have indexes built.

We did not use the one-bit codes. Their error has no useful worst case without a stored angle for each row.

## What each part gained

Originals read for one search, with each node asked for 13 rows (the benchmark's data, L2, the mean of 40 queries, each of 12 regions standing for a node):

| | Every row, as before | Bounds, 12 nodes | With the gateway's limit | Bounds, one node |
|---|---|---|---|---|
| 600,000 x 128 | 600,000 | 224 | 14 | 18 |
| 150,000 x 768 | 150,000 | 2,124 | 167 | 178 |

Under load: 10M rows, `tidewater up` with two query nodes on six cores of a virtual machine, 1,500 queries a second, and 30 s
windows. "With" means ten exact searches and ten [queries with a limit](queries-with-a-limit.md) in the window. Times are in ms.
The first six lines ran in this order on one collection, and the last two on another. No window was long enough to include a compaction.

| Build | Exact: median, longest | Bounded p99: without, with | Strong p99: without, with |
|---|---|---|---|
| 407823f | 2,699, 2,976 | 8.8, 18.8 | 18.2, 25.7 |
| Bounds, the gateway's limit and the zone map | 512, 920 | 9.8, 12.8 | 19.4, 20.8 |
| Bounds alone (cb86092) | 680, 834 | not run, 12.8 | not run, 22.4 |
| 407823f | 2,738, 3,117 | 10.9, 19.1 | 20.3, 25.3 |
| Bounds, the gateway's limit and the zone map | 615, 816 | 7.9, 11.3 | 17.5, 19.9 |
| The same, with that day's admission queues | 645, 954 | 10.3, 10.3 | 20.6, 20.3 |
| All, with originals in the store and lower priority for long reads | 721, 806 | 8.0, 7.9 | 17.7, 18.2 |
| The same cluster again | 658, 841 | 11.9, 8.6 | 21.3, 18.1 |

In the first six, the originals were on local disk and in the page cache, so the gateway's limit saved little time. Its purpose is the first table.
Twenty of these searches were compared with brute force, and all agreed. We have not measured 300M rows here. We expected the cells' radii to rule out most cells, but at 600,000 rows a search still
cost about 25 ns for every row, which suggests that most fine codes are read at that size.

It replaced the scan of every original in exact mode. That scan remains only for a region whose codes were made for another metric.

## How we know that it is right

A [property test](../../internal/role/query/sealed/exact_test.go) requires the same keys, distances and order as brute force, for 15 families of
hard vectors, three metrics and four widths, with filters, and with floors and limits set at the very distances of rows. We weakened six of the
margins in turn, and it failed for five. It did not notice the removal of the guard against an inner product's overflow, which matters only
when both lengths are within a small factor of overflowing themselves.

## What stays slow

Codes cannot prove that two rows are the same. If a million copies of one vector tie for the last place, all are read, in runs and
with bounded memory. Copies of the query itself under L2 are the exception: no distance is below zero, so ties are settled by key. The
same full read happens if every distance overflows. Wide rows have three bits a dimension in memory, so they leave about ten times the finalists.

## Two related costs

A read that took over half a second marked each node still working on it as having a long queue, and ordinary searches were steered away from
those nodes. Only quick reads now do that. We found it by reading the code, and did not measure it alone.

The recall sample of a filtered search that had been offered every region probed every cell of the collection. At about 2 µs a cell
we estimate 2.5 s of processor time for one sample at 300M rows, when no index makes the regions cheap, with only a second's rest after it. The reference now
takes whole just the regions that the search did, and among the others probes eight times the search's cells, plus eight for each region. That is about
a twentieth of the cells at 300M rows. This is an estimate too. The tests of recall for each kind of search pass as before.

## As built at cluster version 38

[The design page](../../docs/design/index.md) has the outline. These are its details and special cases.

### Exact search and queries

An exact search asks every region. An approximate search runs [first](../../internal/cluster/reader/exact.go), to say how far to look. Query nodes then compute a strict [bound](../../internal/index/rabitq/bounds.go) on every distance
from the codes in memory, and read the raw vectors of only the [remaining candidates](../../internal/role/query/sealed/exact.go).

A query without a vector returns the [lowest keys](../../internal/role/query/sealed/lowest.go). A zone map lets it skip most rows once it has enough.
An iterator's later pages instead merge lists of each region's rows [sorted by key](../../internal/role/query/sealed/keyorder.go). Those take four bytes a row, until a minute after their last use.
With six or more query nodes, a page of 129 to 2,048 vectors first [chooses its keys](../../internal/cluster/reader/lowest.go), so that only those rows are read.
