# Lending encoded rows

Since [query nodes stopped keeping float32](vectors-on-disk.md), a node that borrowed a region got only keys and hashes from its lender. It then fetched the vectors from the
object store, a page at a time. At 300M rows with 600 deltas on S3, that took 5,000 to 10,000 requests and 280 MB for each region, and four new machines gained 46 regions a minute.
A stopgap (9aac4e7, e4a903f, 85857ba) sent moves to the store in batches of 512 regions. Each batch took a minute or more, and clusters of over 66 nodes still borrowed the slow way.

**A lender now sends its rows as it holds them. A loan makes no request to the store, and takes 309 bytes a row at 128 dimensions.** The stopgap is deleted, and so is the borrower's fetching.
This has not been run at 300M rows or against S3.

The tests missed the cost for three reasons. Their store is a folder, where a request is nearly free. Their collections have a few deltas, where the large one has hundreds.
And a region is borrowed only when the deltas outweigh it 32 times, which a small collection seldom reaches. No test required a loan to work without the store. Two now do.

## What travels

The first page has the centroids. Each row then has its key, attributes, cell and origin, and one of two things.

- If the lender has the vector in its cache, it sends that, and the borrower encodes it as before. The borrower's own cache decides whether it keeps the vector.
  Sending the codes as well would add 152 bytes a row. It would also let the borrower make a refinement for a fine code that another processor had rounded differently.
- Otherwise it sends the refinement from its disk, and the fine and short codes from its memory. The borrower copies them into place.

The formats do not depend on the instruction set, but rounding does. So the centroids travel after rotation, bit for bit, and the borrower derives nothing that the codes depend on.
Scalar indexes do not travel, because they are made from the codes in any case. Pages follow the order of the lender's file, so that it reads its disk sequentially.
They are paced as before: the lender takes a turn for each, and the borrower works in slices.

A borrower refuses a loan, and reads the store, in two cases. One is that the lender's codes are for another metric. Accepting them and encoding again later was
considered, but two owners would then keep borrowing the old codes from each other. The other is that the collection fits in the vector cache and the lender lacks some of
its vectors. Such a collection is promised reads without the store, and is cheap to load.

## Corrupt codes

Codes in memory had no checksum. That was tolerable while every node made its own, but a flipped bit would now be copied to each later owner. A checksum made at the time of the loan
would cover only the network. So a row's refinement holds a checksum of its codes from when they were first encoded, and every copy keeps it. The centroids have one too.
The lender checks each row, and on a mismatch it loads the region afresh and raises `RegionCopyDamaged`. The borrower checks again.

This adds 4 bytes to a row on disk, which makes 160. It also adds work to every encoding. In three alternating runs on a busy machine, loading took 925 to 1,138 ns a row before and 1,080 to 1,173 after.
At 768 dimensions it took 4,426 to 5,854 before and 5,044 to 5,656 after. Searches do not check it, so a node's own corrupt codes are still found only when it lends them.

Compaction's check is unchanged. Two owners must agree on keys, attributes and the vectors' hashes, and the vectors come from the files and must match those hashes. No code ever reaches a file.
A wrong key or a wrong set of live rows still shows in the [owners' digests](../cluster/thousand-nodes.md#moves-borrow).

## Measurements

One region of 50,000 rows was borrowed three times within one process. It had 32,000 rows in its base and 30 in each of 600 deltas. The store took 10 ms a request. CPU is for both ends.

| Dimensions | Build | Store requests | From the store, MB | From the lender, bytes a row | Time, ms | CPU, ms |
|---|---|---|---|---|---|---|
| 128 | Before | 1,825, 625, 625 | 26 | 15 | 1,391, 568, 563 | 177, 126, 117 |
| | After | 0 | 0 | 309 | 56, 29, 33 | 67, 38, 37 |
| 768 | Before | 1,924, 724, 724 | 156 | 15 | 2,577, 1,360, 1,353 | 564, 389, 370 |
| | After | 0 | 0 | 1,884 | 154, 109, 126 | 164, 119, 136 |

That model is kinder to the old code than the large cluster was, and we did not find where the rest of its 5,000 requests came from.

Then one of four query nodes was drained on an 8-core virtual machine, with 3M rows, 2,000 queries a second and `TIDEWATER_VECTOR_CACHE_MB=0`. That moved 39 regions. At this size few regions are worth
borrowing, so the builds that borrow were changed to always do so. The figures are for all the query nodes during the drain, and include their ordinary reading of new deltas. Each line is one run, in the order run.

| Build | Store requests | From the store, MB | Seconds spent loading | CPU, s | Drain, s | Strong p99 in the worst 2 s, ms |
|---|---|---|---|---|---|---|
| After | 458 | 121 | 9.1 | 14.1 | 8.4 | 25.0 |
| Before | 2,120 | 1,158 | 11.9 | 17.6 | 9.9 | 31.6 |
| Stopgap | 865 | 1,065 | 13.5 | 14.5 | 8.6 | 23.4 |
| After | 459 | 122 | 9.4 | 15.0 | 8.6 | 27.4 |

All four runs met every condition of the benchmark, with recall from 0.951 to 0.960. With a folder for a store and few deltas, a drain is no faster than with the stopgap, and its p99 was a little worse. The gain there is only in what the store is asked for.

## Compaction's input

A compaction made about 900 requests at 300M rows. About 600 are one for each delta, and 25 are for the base. We first assumed that the deltas' directories were already cached, as they were meant to be.
But the cache evicted at random and never dropped the deltas that had been merged, so those pushed out live ones, at two requests each. `BenchmarkRequestsPerCompaction` has 600 deltas, of which 15 are replaced between jobs.

| Requests to deltas for each job | 6,000 regions | 7,000 | 8,000 |
|---|---|---|---|
| Random eviction | 756 | 852 | 966 |
| Deltas that the view no longer lists go first | 630 | 632 | 850 |
| And a limit of 150 MB in place of 100 | 630 | 630 | 630 |

That this explains the large cluster's 900 is an inference from the similar figure. Larger ranges would save at most 20 requests to the base, and were not tried. Going below one request a delta needs
neighbouring regions to be compacted together, which is not built.
