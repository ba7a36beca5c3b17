# Scoring close pairs again, to probe fewer cells

The code is only in history, at e5c8c0f2. It was left there because it gained nothing on a cluster, and kept freed regions in memory (bug 891).

**Offline it saves about 6% of the cells. [A cluster](#on-a-cluster) showed no gain in cells or processor time.**

## The problem

With 727 cells of 10M × 128, where the cells miss almost nothing, recall was still 0.992. A class plans to miss 0.03, so the calibrator made up that loss with [a tenth or more of its cells](cells-for-each-query.md#the-codes-loss-is-the-larger-lead).
A byte code's distance errs by 0.1%, and the tenth and eleventh rows are about 1% apart, so they change places in one search in twenty.

## The design

A node scores again, from its local file, the neighbours in its result that lie within 1.4 standard errors of each other. It looks only from a third of the way down to the client's cut, only at results of up to 40 rows, and only if it probes 128 cells or more.
We first rejected this by arithmetic, having counted every rank of every node, and having assumed that the two rows are seldom on one node. But the nearest node has most of an answer, and under a guessed ceiling the others return too few rows to reach those ranks.

The read cannot block. If the row is not in the page cache, the node keeps its estimate and declines the next 32, so a node with little memory does about what it did before. The samples see either outcome.

## What it gains

These are from `searchbench`, with 3,000 queries. Its regions are dealt to the nodes at random, and there is no ceiling, so five nodes are a worse case than a cluster's. Counts and recall repeat exactly. The minimum of cells came later.

| Nodes | Recall from 135, 168 and 727 cells: before | After | Reads at 168 cells: before, after | Cells saved at 0.975, interpolated |
|--:|---|---|---|--:|
| 1 | 0.9673, 0.9747, 0.9916 | 0.9707, 0.9783, 0.9960 | 0.1, 1.6 | 10% |
| 5 | 0.9678, 0.9752, 0.9922 | 0.9698, 0.9774, 0.9947 | 0.7, 6.5 | 6% |

We expected [about 1 µs](wide-searches.md#fewer-reads-at-the-edge-of-the-result) for each read. In one profile of a cluster of 1.5M rows, they took 16 µs a search, against some 25 saved. Reading both rows of every pair, in place of stopping when the first has told them apart, took a fifth more reads for 0.0002.

## With the calibrator

A throwaway program ran the production router, codes and calibrator as one node, with [those 48 sorts of query](cells-for-each-query.md#how-we-measured). Each figure covers the last 50,000 of 80,000 searches by four calibrators.
A cell gives the common queries' cells and further rounds, and the recall of the worst sort. Runs of nearly equal settings differed by up to 10% in cells, so only the means say much. The 4M rows had a seed that the taper was not tuned on.

| Variant | 2M rows | 4M | 10M | Mean |
|---|---|---|---|---|
| Before both entries | 133, 0.075, 0.955 | 151, 0.071, 0.958 | 174, 0.070, 0.955 | 153, 0.072, 0.956 |
| The steeper taper alone | | 157, 0.047, 0.957 | | |
| That, and close pairs in every search | | 130, 0.038, 0.951 | 175, 0.036, 0.959 | |
| In searches of 48 cells or more | 116, 0.042, 0.950 | 125, 0.035, 0.951 | | |
| **Of 128 or more** | 125, 0.047, 0.955 | 127, 0.038, 0.950 | 177, 0.038, 0.960 | 143, 0.041, 0.955 |
| That, and classes of their own for large first rounds, at a budget of 70% | 117, 0.048, 0.951 | 136, 0.058, 0.953 | 194, 0.062, 0.963 | 149, 0.056, 0.956 |

Here the two changes together save about 6% of the cells and two fifths of the second rounds. The commit "recall: calibrate searches with a large first round apart" has the last line.

The worst sort has little or nothing to spare. Its figure is the least of 48, each with a standard error of 0.003, so it is probably a little low. But broad categories miss about twice the mean, and meet the target only because the calibrator overshoots its plan.
A budget of 55% gave them 0.958 and 0.957 at 4M and 10M, from 144 and 167 cells. It fails two tests that bound the calibrator's cost, so we kept 60%.

On 819,000 WordLlama embeddings, with a minimum of 48 cells and a budget of 57%, searches went from 1,240 cells and 0.49 further rounds to 1,049 and 0.37. Listings kept 0.986, and keywords went from 0.984 to 0.980.

## On a cluster

93b1a472 took turns, three times, with the same commit less three changes: close pairs, [the steeper taper](cells-for-each-query.md), and [the ceiling's test in the kernel](overlapping-misses.md#a-further-pass-which-found-little).
`tidewater up` had 26 cores of a quiet AMD EPYC machine. Each run began from one copy of 5M × 128 with a fresh seed, and took 10,000 queries a second with deletes equal to inserts, for 20 s after 20 s of warm-up.

| | Without | With |
|---|---|---|
| Query nodes, µs a query | 549, 526, 510 | 517, 564, 522 |
| Gateways | 554, 563, 557 | 567, 546, 556 |
| Cells, as the mean of two gateways | 153, 158, 143 | 145, 170, 154 |
| Further rounds for each search, the sampler's included | 0.092, 0.085, 0.092 | 0.059, 0.066, 0.067 |
| Recall of about 300 queries | 0.977, 0.978, 0.977 | 0.976, 0.982, 0.979 |

Only the rounds differ by more than the noise. Two gateways of one run probed 135 and 174 cells, so the calibrator's own noise is several times the gain that we looked for. Steadying it is the next thing to try.

At 272M rows, one profile of a build with the taper, and with close pairs in every search, had 4.5% of a gateway in planning second rounds, where an earlier run had 11.5%. Close pairs took 0.8% of a query node.
It was a minute old, and probed 670 cells at an estimated recall of 0.982. A query cost no less than before, and **routing may have become dearer.**
First routes took 283 µs a query, and wide ones 52. Three earlier profiles had 137, 239 and 245, and 72, 55 and 48, if the gateways shared the load equally. Fewer second rounds need a larger nprobe, and a route scans centroids in proportion to that.
The machines differed, so this settles nothing. We kept the taper because replays without it give broad categories 0.942 to 0.948 where the codes lose only 0.002, as they may for wide rows.

## Costs and limits

Wide rows, and limits up to 5, were already scored from disk, and gain nothing. Nor do limits above 34. A row's score may now differ by about 0.1% between two equal searches, since only one may have read it.
