# Query nodes without float32, and a smaller store

Query nodes kept the float32 of every row on disk, in two copies. That is 386 GB for 374M rows of 128 dimensions, so disk and not CPU set the number of machines.
On one machine, [a load of 10M rows](load-memory.md) peaked at 24.6 GB against a goal of 15. No test missed a bug here: the tests' collections are small, and none counts disk.

**A row now takes 156 bytes a copy in place of 516, and that load peaked at 14.1 GB of disk and 9.2 GB of memory, in one run.** By arithmetic, 374M rows take 117 GB before dead rows
and compaction, which is 17 GB on each of seven machines. That size was not run for this entry.

## The format

A search goes to disk when the byte in memory cannot score a row to 1%, or cannot rank it. We compared three things to find there, offline, on 20,000 rows of the standard data in 80 cells.
Each of 4,000 queries is a stored row plus noise, where a residual is 0.65 a dimension. The figures are the root mean square error of that row's score, in percent.

| Dimensions | Format | Bytes of code | Noise 0.05 | 0.01 | 0.003 | 0.001 |
|---|---|---|---|---|---|---|
| 128 | The byte in memory alone, with its bias uncorrected | 0 | 1.7 | 22 | 231 | 2,048 |
| 128 | fp16 of the vector | 256 | 0.072 | 0.36 | 1.3 | 5.6 |
| 128 | **A second residual byte** | 128 | 0.006 | 0.029 | 0.098 | 0.29 |
| 768 | One residual byte, with its bias uncorrected | 768 | 1.4 | 29 | 316 | 2,845 |
| 768 | fp16 of the vector | 1,536 | 0.029 | 0.15 | 0.66 | 4.4 |
| 768 | **Two residual bytes** | 1,536 | 0.003 | 0.015 | 0.049 | 0.15 |

The residual bytes are at least ten times as precise as fp16, and at 128 dimensions half its size, so fp16 was not built. Wide rows get both bytes, because with one
the marketplace's near-copies (noise 0.05) would go to the store. A score is used only if 5.5 standard deviations are within 1%. At 128 dimensions that sent none of the
4,000 queries to the store at noise 0.01, 31 at 0.003 and 3,940 at 0.001. None of the scores that were accepted was off by 1%.

A record also has a 64-bit hash of the vector. It proves a distance of zero when the query is the row's own vector, and it verifies the bytes that come from the store.

## Finding a vector in the store

A base file never changes, so a row from it records its offset. Deltas are merged, so a row from one records only the delta's timestamp. The reader finds the delta that now covers
that time, and the key in the region's section. Recording offsets there too would have meant rewriting local records at every merge. We also considered keeping float32 for just the
rows from deltas, which needs no such search. But they are about a third of all rows, and an estimated 190 GB would not fit seven machines.

A read names all the rows that it will want before it fetches any. Near ranges share a request, equal vectors are fetched once, and requests have a timeout and two limits on concurrency.
Such reads wait in a queue of their own with 64 slots, since the other queues' slots are sized for CPU.

Compaction and moves still learn from the owners which rows are live, and compaction still requires two owners to agree, now on the vectors' hashes. The vectors come from the files, once.
This costs a request for each delta that holds a live row of the region, which may be hundreds in a large collection. It was run against a folder only. That proved far too slow for moves, which now [copy encoded rows](lending-encoded-rows.md).

A view that a gateway has leased needs its files after the coordinator would have deleted them. The query node writes a hold, as a backup does, but one that spares only that view and later ones.
Without it, the iterator test failed with "no such object".

## The cache, and what is given up

Since [bug 85](../bugs/bug-085-large-collection-without-the-store.md), a node keeps all the vectors for which it has room. This section describes the earlier rule.

Each node keeps float32 for the first 512 MiB of each collection, in the same file. A collection that fits behaves as before, whatever happens to the store. We chose this over a cache of
recently read rows because it needs no eviction or second file, and because holding part of a collection by recency promises nothing during an outage.

For the rows beyond it, a read that returns vectors, an exact search and a search for a very close near-duplicate take as long as the store does, and fail while it is down. A damaged file
of such rows can no longer be mended from the query nodes. The scenarios with a failing store use collections that fit the cache; a test on real processes covers one that does not.

## Mistakes on the way

We first took any accurate score as final. Among 1,500 copies within 0.0001 of each other, the scores were right but recall was as low as 0.4, since the error exceeded the gaps. Such a crowd now
goes to the store, by the same test that sends a crowd from memory to disk. Recall was then 0.976, and we wrongly guessed that the test was too lax. In fact a refined score had been given no error, so it
pruned rows that were nearer. It now keeps its error. Very close calls outside a crowd are still not settled, because a trip to the store for a few searches in a hundred would set the p99.

## What searches pay

One binary on one 8-core virtual machine, with every vector cached and with none, alternately. Each line is one run of 20 or 30 s.

| Workload | On disk | CPU ms a query: query nodes | All roles | Strong p99, ms | Recall | Vectors from the store |
|---|---|---|---|---|---|---|
| 2M × 128, 2,500 queries/s | float32 | 0.500 | 1.41 | 26.6 | 0.973 | 0 |
| | refinements | 0.500 | 1.39 | 24.2 | 0.975 | 0 |
| The same, another seed | float32 | 0.484 | 1.38 | 30.1 | 0.970 | 0 |
| | refinements | 0.479 | 1.36 | 36.9 | 0.971 | 0 |
| 300,000 × 768, 800 queries/s | float32 | 1.032 | 3.53 | 16.5 | 0.969 | 0 |
| | refinements | 1.027 | 3.36 | 11.7 | 0.968 | 0 |
| Marketplace, 1M × 128, 500 queries/s | refinements | 1.789 | 4.89 | 15.9 | 0.989 | 0, of 378,000 disk reads |

So the change gains no speed while the files fit in the page cache, and costs none. The last three runs were too short for the benchmark's condition on compaction, and the first of them was not steady either.

## The store's peak

These are loads of 10M rows with `tidewater up`, on that machine, sampled twice a second. Each line adds to the one before, and is one run. Other work landed between them.

| Change | Peak disk, GB | Query nodes | Bases | Deltas | Remnants | At rest | Peak memory |
|---|---|---|---|---|---|---|---|
| Before, on another machine | 24.4 | 12.4 | 6.1 | 4.8 | 0.6 | 16.9 | 9.2 |
| Refinements (3347e3b) | 16.2 | 4.8 | 6.1 | 4.3 | 0.6 | 10.9 | 9.2 |
| A delta is rewritten once under 40% of its regions need it (188f36e) | 15.5 | 4.7 | 5.9 | 3.9 | 0.5 | 10.1 | 9.0 |
| In a crowd of compactions, files are collected every second and remnants at once (33ee924) | **14.1** | 4.7 | 5.3 | 3.6 | 0.0 | 10.1 | 9.2 |

We expected more from rewriting deltas. The peak falls in the wave of compactions after the load, when a rewritten delta and its input exist together. It raised the load's writes to the store from 30.6 to 31.9 GB.
In a long run it should write each row about two thirds of a time more, which was not measured.

No older mechanism was deleted. The local file gained a second kind of record, and the merge job a second trigger.

With only the first planner change, one simulated seed of `TestStagedInserts` had an insert take 1.66 s, against the promised 1.5. A gateway had just resumed from a long pause and sent its backlog of writes, and
sealing went on throughout. The seed passes with the final code, but only because its schedule differs. The cause has not been found.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

### Vectors of large collections

A query node keeps the float32 vectors of all its rows on its disk if it has room, and then needs the object store for no read. Beyond the first 512 MiB of each
collection, vectors take at most three quarters of the space that is left after twice the disk's reserve. The node gives them up if other files fill the disk, and fetches
them again when there is room for all of them. `tidewater_query_regions_lacking_vectors` counts the regions that lack some.
To give them up it needs the store, and room to copy one region. On Linux, it uses memory for that if the disk is full, usually 200 MB at most.

Each row also takes about 150 bytes at 128 dimensions, or 320 at 768, and the size of its fields, in the [images](../../docs/design/handoff-and-compaction.md#warm-restarts) from which the node restarts.
A node that is stopped leaves both kinds of file on its disk.

For a row whose vector does not fit, it keeps
enough to score them to 1%: 164 bytes a row at 128 dimensions, and 1,576 at 768. It reads their float32 from the object store for:

- a get, query or search that returns vectors;
- the finalists of an exact search;
- a search within about 0.004 of a cell's radius from a row, unless the query equals the row bit for bit;
- a search whose results lie too close together to be ranked without them;
- compaction, and encoding the rows again after the index's metric has changed.

Those take as long as the store does, within the call's timeout and a minute for each request, and fail while it is down. If it hangs, the error comes just before the timeout, which a REST client must
state in `Request-Timeout`. If it is congested, each query node cuts its open requests from 128 to as few as 8, and refuses at once, as overloaded, the reads
that would probably miss their timeouts. A store that is merely slow, and no quicker for getting fewer requests, gets up to 128 again within seconds. Other reads go on. The nodes also cannot mend a damaged file of such rows,
so the store must replicate. `tidewater_query_store_vectors_total` counts the vectors that reads have fetched.
A node that borrows a region from another owner gets its encoded rows, and reads its files only to check them, in the background.
To save disk at that price, set `TIDEWATER_VECTOR_CACHE_MB` on the query nodes to a limit for each collection. A compaction may double it for a moment.
