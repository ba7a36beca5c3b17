# Fewer reranks

## The problem

Reranks took a quarter of a query node's search in a cluster. Each reads a record from a page that the scan has not touched.

## How we measured

Separate runs on our busy machine differed by a third. So a temporary change to `searchbench` switched between the variants at every query, in one process. A time is the mean, over the queries, of the median of five runs of each.
It includes routing. A search asked for 13 rows, as a gateway does, and recall is that of the first ten. Each cell gives µs, reranks and recall, and each line is one change by itself.

| Variant | Usual, 4M × 128 | Usual, 700,000 × 768 | Text, 700,000 × 768 |
|---|---|---|---|
| Before | 114, 225, 0.9630 | 175, 146, 0.9717 | 389, 464, 0.9655 |
| **Settle pending rows after 4 MB of codes, not 512 KB** | 114, 221, 0.9629 | 171, 135, 0.9717 | 365, 336, 0.9655 |
| **Bounds at 1.9 standard errors, not 2.2** | 109, 178, 0.9624 | 167, 122, 0.9713 | 364, 349, 0.9655 |
| Bounds at 1.6 | 105, 141, 0.9612 | 163, 102, 0.9709 | 345, 262, 0.9651 |
| Fetch each record while the twelfth before it is reranked, not 32 together | 118 | 174 | 385 |
| Prefetch records only to the second-level cache | 115 | | |

Early settling was meant to keep centroids in the cache for their reranks. But a wide row's rerank reads no centroid, and the early rows met a loose limit.

We expected the steady stream of prefetches to overlap with the arithmetic. It was slower at 128 dimensions, perhaps because misses of the TLB overlap only when they come close together.

We also prefetched the short codes as non-temporal, so that they would not evict everything else. That changed nothing at 128 dimensions (99 µs), and saved 3% at 768, as did prefetching them to the first level.
In a cluster at 128 dimensions, query nodes took 418 and 438 µs with it, and 399 and 442 without. It was not kept.

## Why 1.9

A thousandth of recall costs about 1.5% more cells, so on these sets even 1.6 pays. But more cells cannot cure what the codes lose, and other data loses more. We tried noise, a variance that falls as 1/j, and rare attributes,
at 32, 128 and 768 dimensions under each metric, with 8,000 rows and 300 queries. Going from 2.2 to 1.9 lost up to 0.005 of the ten nearest, on noise. The worst case fell from 0.987 to 0.985.
Lists stay at 2.2, since their regions are searched whole.
