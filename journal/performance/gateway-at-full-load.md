# A gateway at the full load

**We aimed to halve a gateway's time, and got a fifth, together with other changes. A later build gave most of that back.** Nearly half of what is left is routing, which waits for memory. The tail fell by more, and is now set by searches that take several rounds.

## The budget

These are µs a query from profiles of seven gateways at 25,000 queries a second, with 260M and then 280M rows. Each column is one profile of 20 s. [The machines](where-the-time-goes.md) lose time to their hosts, and the second build
also probed fewer cells and had changes to the logs, so **the columns do not show what any one change gained.** The floors are estimates, from the bytes that a stage reads at 12.5 GB/s, and 5 µs for a system call.

| Stage | 59438a2b | 1eeacf50 | Floor |
|---|--:|--:|--:|
| Routing first rounds | 291 | 225 | 80 |
| Routing further rounds: 0.19 and 0.12 for each query | 178 | 110 | 37 |
| Tagging 2.4 rows | 36 | 57 | 20 |
| Grouping and noting cells | 124 | 50 | 5 |
| Choosing nodes, calling them, and decoding their replies | 82 | 52 | 10 |
| Growing rows: searching, filing and the mask | 88 | 62 | 15 |
| Adopting views | 13 | 15 | 5 |
| Links to other nodes, with the feeds | 88 | 79 | 20 |
| Clients' connections, and decoding and answering searches | 54 | 70 | 15 |
| The rest of writes | 33 | 42 | 5 |
| Scheduler and collector | 54 | 56 | 5 |
| Samples of recall, and other | 63 | 61 | |
| **Total** | **1,104** | **879** | **217** |
| Garbage, kB | 121 | 62 | |

**Our first guess was wrong.** We expected the work that every gateway repeats to be large: taking in all 60,000 rows a second, and filing them again at each view. With the feeds it is under a tenth, so nothing was moved to one place for the cluster.

## What changed

| Problem | Evidence | Change |
|---|---|---|
| Rounds outgrew buffers of 1,024 and 4,096 cells | 60% of the garbage | The [buffers](../../internal/cluster/reader/buffers.go) grow and are kept |
| Grouping cells by region fell back on a linear search, and the states of cells were rehashed | 11% of the time | An array by region, a bitmap for each 64 cells, and a merge in place of a sort. Now 6% |
| A round of over 4,096 cells was sent as a scan, and hedged after 250 ms | Seven in ten of the slowest reads had a further round | Only a node's own share counts |
| A worker took 16 searches through each stage, which here is 5 ms or more | The read replica's stage took 3 ms for 0.09 of work | A [batch](../../internal/base/task/pool.go) has about 1 ms of work. That stage fell from 7% of a typical read to 2% |
| Replies waited for the query node's next flush | The way there and back took 15 ms, and a round trip 3 | They [leave](../../internal/net/transport/coalesce.go) once all the calls of their packet are answered. It became 10 ms, for 10 to 25% more packets at query nodes |
| Slow and stolen query nodes kept their share | | [Prices](../cluster/steering-by-price.md) |

With all of those, and the other changes of that build, clients' bounded median went from 35 ms to 25, and their p99 from 140 to 200 ms to 70 to 100.

Four more came after that build: prices that go by lateness, [the clients' choice of gateway](../cluster/steering-by-price.md#the-clients-choice-of-gateway), [not waiting for a stalled reader](../log/inheriting-growing-rows.md#a-reader-that-loses-its-processor),
and less waiting for batches. Hedges and further rounds now leave at once, and clients' connections are read at once, unless the gateway is saturated. By arithmetic each of those two waits was 2 ms on average.

A third build had those, fewer further rounds, ten gateways and 32 query nodes, 317M rows, and almost no compaction. Its bounded median was 16 ms and its p99 50 to 60. **A gateway then took 1,030 µs a query,** with twice as many writes to its links for each.

### The shorter waits, on one machine

This compares a build with and without the shorter batches, the early replies, the hurried calls and the unpaced reads. They took turns on nine idle cores, which the load shared, with 500,000 rows and windows of 8 s.

| Queries a second | | Bounded median, ms | p99 | Gateways, µs a query | Query nodes |
|---|---|---|---|---|---|
| 5,000 | Without | 8.4, 8.4, 8.9 | 19, 19, 21 | 309, 320, 345 | 288, 275, 287 |
| | With | 5.9, 6.2, 6.2 | 15, 17, 14 | 335, 358, 378 | 288, 324, 312 |
| 12,000 | Without | 16.0, 15.9, 14.9 | 74, 77, 56 | 219, 232, 233 | 176, 186, 181 |
| | With | 9.2, 11.6, 17.5 | 37, 48, **232** | 206, 218, 233 | 178, 195, 192 |

**Below saturation they cost a tenth more processor time.** The higher rate is at the limit of those cores, and the last run went over it: its seals fell behind, and 677 calls failed. We did not find out whether these changes made that likelier.

## What did not pay

[`routebench`](../../test/routebench/main.go) now also times a further round of twice the cells, for the hardest sixth of its queries. These are from one run at an effort of 600, where the first round alone has a recall of 0.9624 for those queries.

| A further round | Recall | µs |
|---|--:|--:|
| **As it is** | 0.9899 | 536 |
| Opens regions in rings | 0.9903 | 606 |
| Does not score the last tenth of its range | 0.9888 | 472 |
| Both | 0.9894 | 425 |
| Opens half as many regions | 0.9883 | 351 |
| That, without the last tenth | 0.9873 | 296 |

A thousandth of recall costs about 200 µs of the query nodes' time at the end of such a round, by our estimate. So none is clearly cheaper, and none was kept.

| Option | Result |
|---|---|
| One step for all of a region's codes, which saves one cache line of three in a rerank | 114, 122 and 120 µs for a route became 118, 115 and 123 |
| Routing a batch as a matrix product | Not built. Only the regions' middles are shared between queries, and scoring those is 3% of a gateway |
| Flushing every 2 ms | Not tried. It would double the packets, each of which takes 50 µs or more of a machine's kernel and tunnel |
| Remembering the routes of popular queries | Not built. It would help a benchmark that repeats its queries more than it would help users |

## What stands in the way

Routing and tagging take 390 µs, and a line-by-line profile has most of it on loads and prefetches. The same route takes 120 µs in `routebench`, whose regions come from one k-means and whose machine is quicker.
So the next gain must come from fewer cells for each query, or from [better regions](../search/routing-table.md#a-table-that-fits-in-no-cache), and not from quicker code.

In the second build, 90% of the logged bounded and session reads of over 60 ms had two rounds or more, and 56% had three or more. A round waits for the slowest of about six nodes, and typically took 15 ms.
