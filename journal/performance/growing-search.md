# The search of growing rows

## The problem

Growing rows were a gateway's largest cost: 60 µs a query at 1.5M rows and 4,700 queries/s, of which the kernel had 12. They are 2 to 5% of the rows that a search scans, and each cost ten times what a sealed row does.
The cost grows with the backlog, so a late seal takes the processors that would shorten it.

## What was built

| Change | Why |
|---|---|
| One index of cells for all shards | A search looked up every cell in each shard, and found a row or two at a time |
| A cell's first extent is as large as the last view's average cell | Following extents of 1, 2, 4 and 8 rows still took 18 µs |
| One call of a kernel for each extent | The calls for each row took 13 µs, beside 14 in the kernel |
| The buckets of the sealed hits' keys are prefetched meanwhile | The mask's look-ups took 9 µs, one miss after another |

Together they saved 33, 63 and 13 µs at gateways, in [three runs](batched-searches.md#what-each-change-gained) under overload. They were not timed apart. We had expected the first alone to save two thirds.
A profile after it showed 53 µs, though with a quarter more cells probed and a higher rate of writes, which led to the other three.

What remains is mostly memory: about 2,200 codes of 144 bytes take 26 µs at the 12 GB/s that one core gets from scattered reads.

## What was not built

| Option | Why not |
|---|---|
| Codes of four bits | Their error is about a ninth of a vector's length. We estimate that a tenth of the rows would then pass the bound, and each costs a read of its vector |
| Codes on the principal axes | A third of the bytes on our synthetic data, but real embeddings need many more axes |
| Fewer cells for growing rows than for sealed ones | We estimate a net 7 to 12 µs, for lower recall on the newest listings |
| Copying a cell's rows when its extent fills | One extent for each cell, but nearly three times the memory |

## Masks under steady churn

A profile under overload showed query nodes spending 26 µs a query on looking up changed keys, and gateways 4 on sending them, though nobody counted.
That was the [prefetch for counts after a bulk delete](../bugs/bug-157-first-count-after-a-bulk-delete.md). It began at 65,536 unsealed deletes, which 25,000 deletes a second always exceed.

Deletes now count only beyond the rows written beside them, up to a million. The price is that under heavy churn a count does those look-ups itself, at about 0.12 s for each million keys.

## Samples of recall under a backlog

With the index nodes paused for 34 s at 2,000 queries/s, gateways took 632 µs a query, where they usually take about 370. We had expected the searches of growing rows to be the cause, and they took 123.
The samples of recall took 141. A full reference scanned every growing row's vector, and the sampler's rest counts only sealed cells.

An approximate search of all the growing rows now goes through their codes, which gives the same answer. `BenchmarkEveryRow` takes 129, 127 and 129 ns a row by the scan, and 22, 20 and 19 by the codes.
Exact searches still scan, so that they do not depend on the index.
