# Filters that exclude the query's own neighbourhood: five changes that did not pay

## The problem

On 3M × 128, `TestCostOfFilters` gave 600 µs for a search with no filter, and 1,600 to 2,400 under the filters `other` and `opposite`. A trace of `opposite` 10% showed that most searches end in a sweep of all 300,000 rows that pass, with 1,800 reranks.

That looked wasteful. We counted, for 60 queries among 1.5M rows, how much lies ahead of the true neighbours in order of centroid distance.

| To reach 96% of the neighbours | `opposite` 50% | 10% | 1% |
|---|---|---|---|
| Cells, of 5,876 | 270 | 1,494 | 4,315 |
| Share of the passing rows, cell by cell | 2% | 8% | 30% |
| The same, if a region is searched whole once any of its cells is reached | 33% | 52% | 85% |

## What we tried

Each variant had its own calibrator and 2,000 searches to warm it. They then took turns over 1,000 searches, in one process on a busy machine. A cell gives µs of processor time, and thousands of codes scanned.

| Variant | `other` 50% | `other` 10% | `opposite` 50% | `opposite` 10% | `opposite` 1% |
|---|---|---|---|---|---|
| As it is | 2,410, 184 | 1,850, 106 | 1,860, 89 | 3,210, 238 | 2,110, 30 |
| Sweep the nearest regions first | 2,480, 187 | 1,840, 105 | 1,860, 89 | 3,170, 238 | 2,140, 29 |
| Scan 8,192 blocks of lists before any rerank, not 384 | 2,520, 185 | 1,980, 116 | 1,850, 88 | 3,360, 245 | 2,100, 30 |
| A sweep leaves rich regions to routing far more often | 2,500, 187 | 1,960, 86 | 1,840, 88 | 4,090, 154 | 2,280, 29 |
| Price a cell at 400 entries of a list, not 1,000 | 2,220, 117 | 2,010, 100 | 1,850, 81 | 3,290, 222 | 2,170, 30 |
| All four | 2,180, 117 | 2,060, 68 | 1,860, 80 | 4,440, 140 | 2,290, 30 |

None was kept. The first two save up to a fifth of the reranks, and no time. The others scan less, but the gateway routes without knowing which cells have rows that pass, so they need up to three more calls.

## What is left

Under `opposite` 10% the scan kernel is 13% of the time, and no other function is above 7%. Most of the rest waits for memory: for each region's lists and bounds, and for the four steps from an entry to its record.

The counts above say that ruling out whole regions could only halve the scan. The gain is in ruling out cells, and only a query node knows which have passing rows. It could keep each list in the order of its cells, score the centroids of those
cells, and skip the blocks that lie beyond a distance that the gateway names. Such a region would no longer be complete, so the stopping rule and the message would both change. We estimate a gain of 1.5 times at 3M rows, and more in a larger collection.
