# Guessing a ceiling for searches that visit many nodes

## The problem

Each node finds 13 rows of its own, so a search's reranks grow with the nodes that it visits: 219 on one, 350 on two and 836 on eight, for the same 197 cells of 10M × 128.
`searchbench` had hidden this, because it searched as one node. It now has `-nodes`.

[Waiting for the likeliest node](wide-searches.md) gives a true ceiling, but takes a second round trip. [An earlier trial](fewer-cells.md#what-did-not-pay) of a predicted ceiling had only three nodes, and kept the full allowance for the codes' error.

## The design

The gateway guesses the distance of the last row as a multiple of the distance to the nearest centroids. Each kind adjusts the multiple until 1% of guesses are too low. A search that gets too few rows within its guess repeats the round without one, so a bad guess costs time and no rows.

The logarithm of the true distance varies by 0.10 around a multiple of the mean of eight centroids, by 0.08 if the first counts for a third, and by 0.06 to 0.08 under a free regression. We took the second. The regression failed for half of the noisy queries on uneven rows.

A generous guess already has slack, so a node tests short codes against it at 1.2 standard errors, and against its own kth row at the usual 1.9.

## What it gains

These are µs for the scan on all nodes, then reranks, and then the rows returned. Variants took turns every 20 queries in one process, and a query's time is the median of five. The multiple was 1.05, which was too low for 4% of queries; their repeats are not timed, and the real multiple is about 5% higher.

| Variant | 1 node | 2 nodes | 8 nodes | Recall on 8 |
|---|---|---|---|--:|
| No guess | 175, 219, 13 | 192, 350, 25 | 266, 836, 90 | 0.9745 |
| A guess, at 1.9 standard errors | 168, 207, 13 | 177, 298, 21 | 198, 475, 40 | 0.9745 |
| **At 1.2** | 168, 196, 13 | 176, 257, 21 | 187, 340, 39 | 0.9740 |
| At 0.9 | 167, 183, 13 | 172, 229, 21 | 179, 281, 39 | 0.9729 |
| At 0.6 | 164, 164, 13 | 167, 195, 21 | 174, 225, 38 | 0.9701 |

A thousandth of recall costs about 2.5% more cells, so below 1.2 there is no gain. On two nodes the repeats would take back most of it, so a kind guesses only while its searches visit 2.5 nodes on average.

## Costs and limits

Means of several rows lie far from any row, and most of them need the repeat. If they become common, the multiple rises. Filtered searches, inner products, later pages and searches that wait for a true ceiling make no guess.
