# Bug 324: rare queries that blend several rows can miss their recall

State: fixed

Found by: [an independent review](../reviews/review-of-answers-and-values.md). It breaks promise 12 (P36). It is the case that [bug 305](bug-305-recall-of-a-rare-kind-of-vector.md) left, and precedes the search's speed-ups.

## How it shows

There are 150,000 rows of 520 dimensions under L2, near a subspace of 20, in 300 clusters whose sizes follow a Zipf law of 1.3. One query in 32 is the mean of three random rows, as a shopper's history might be.

At k = 10, 400 such queries averaged 0.90 to 0.92 in four runs of 12,800 searches, and 0.909 on 91741766. The usual queries had 0.97 to 0.98, and so did the metric.
Among 60,000 usual queries they had 0.915. They reach 0.98 on the benchmark's recipe and on MiniLM embeddings, and 0.99 if they ask for that.

## Cause

The lost neighbours lie in cells that were not probed: with at least 100 cells, the recall is 0.995.
Nearly all these queries share the commonest class, whose correction lets a search stop at a prediction of 0.08 to 0.11. The usual searches miss 0.8 times their prediction, and these 1.7 times.

Their depth and Spread are usual, so no fence catches them. We also logged the number of cells that the hits came from, the spread of the hits' distances, the gaps between the nearest centroids, and how much nearer
a hit is than its centroid. On each, their median lies within or near the class's quartiles.

A class meets its budget on average. Most of its searches stop far below the prediction that it allows, so that drifts up to three times the target's misses, and the hard searches use it all.
Means of two or eight rows, and noise, fall short in the same way. It is worse at 1M rows.

## What was tried first

We estimated from the first round how many cells a search needs, as `Probed × (missed / 0.04)^(1 / power)` with the power of `growth`, and gave those above the kind's upper quartile their own classes. Each cell is one run: the blends' recall, and the mean cells of all searches.

| Variant | 12,800 searches | 60,800 searches | 1M rows of the benchmark's recipe, 12,800 searches |
|---|---|---|---|
| As it is | 0.902, 34 | 0.915, 30 | 0.985, 135 |
| The hardest quarter apart | 0.923, 31 | | |
| That, with a rare class's budget | 0.958, 44 | 0.960, 44 | 0.985, 142 |

The last cures this case, by slack: the usual queries get 0.99 for up to half as many cells again, and `TestRecallIsMetAtOnceAndThenWithLittleToSpare` fails for overshooting. It was not merged.
Its cost on the benchmark in a steady state is not known. Sizing the first round without that quarter might win some back.

## Other rules

A throwaway replay ran the production calibrator over recorded distances to the production k-means' cells, with 0.003 of misses added for the codes. It ran 60,000 searches at k = 10 with each of six seeds, and scored the last four fifths.
Each of four odd sorts was one search in 200. The uneven rows are those above, in 20 dimensions. A cell gives the recall of means of three rows, and the cells of the usual searches, which vary by about 3%.

| Rule | Uneven, 150,000 rows | Uneven, 1M | The benchmark's, 1M | Text recipe, 300,000 |
|---|---|---|---|---|
| Before | 0.926, 30 | 0.900, 61 | 0.976, 62 | 0.963, 115 |
| Never stop above a prediction of 0.03 | 0.964, 43 | 0.921, 71 | 0.980, 102 | 0.992, 237 |
| Nor above 0.0125 | | 0.963, 106 | 0.990, 151 | |
| Correct by what searches predicted, not by what they were allowed | 0.970, 47 | 0.968, 112 | 0.992, 133 | 0.983, 159 |
| A form of that for cheap searches, relaxed from 64 cells up | 0.962, 42 | 0.914, 69 | 0.981, 85 | 0.971, 125 |
| Multiply the prediction by the square of HitRank's excess over the usual | 0.949, 39 | 0.927, 75 | 0.986, 132 | 0.990, 257 |
| Classes with a rare budget for searches that need 1.2 times the usual cells | | 0.963, 107 | 0.980, 133 | |
| **The gateway checks blends of its own** | 0.971, 46 | 0.971, 116 | 0.981, 63 | 0.970, 137 |

Every fixed rule that held at 1M rows doubled the benchmark's cells. We nearly merged the one for cheap searches, which suits the regression case, before we made the larger set.

We expected a better prediction to cure it. But refitted on twelve features, it gave these queries 0.940 in place of 0.932, at equal recall for the usual ones. Nor are they outliers in several features together:
the 7% of searches that are oddest by Mahalanobis or nearest-neighbour distance covered at most 15% of their misses.

## Fix

On the benchmark's data such queries fall in classes of their own, and on uneven data they do not, so the gateway finds out which it has. Each kind averages three of its queries into a *blend*.
After an ordinary sample, the sampler answers the blend as it would a client's query, under the sample's filter, and checks that answer. While blends miss over 55% of what the target allows (35% in a new kind), the kind's *caution* rises.
It divides what every class allows, by at most 6. It settled near 3 on the uneven rows, at 1.26 on the text recipe, and at 1.04 on the benchmark's.

A blend's reference ranks rows as the blend did, so that what the codes lose cannot drive the caution up. Blends do not enter the metric, and gateways pool them like other samples.
A class's samples record the allowance after the division. When they recorded it before, the class undid the caution, and blends had 0.955 at 1M rows.

## Cost

Uneven rows take 1.5 to 1.9 times the cells, and the text recipe a fifth more. There are 20 to 40% more samples. At k = 1, where samples are noisy, the benchmark's rows went from 52 cells to 74, in replays with different shares of odd queries.
On the rows of bug 305, as one search in 200, the rare attribute went from 0.979 to 0.982, and the usual searches from 42 cells to 43. We did not repeat the rest of that table, nor any real embeddings.

`TestCostOfFilters` on 1M rows, after only 2,000 searches of each kind, probed 96 cells before and 106 after without a filter. Under four filters it probed 46, 37, 25 and 75 before, and 50, 36, 26 and 76 after. Those are single runs.

## What is left

- Blends stand in for the hard queries that no class tells apart. A sort that is much harder still can fall short: on another draw of the uneven rows, means of eight went from 0.882 to 0.959, and had 0.945 in the worst seed.
- Easy searches still pay for hard ones. Before the fix, the fifth of the benchmark's usual searches whose hits came from the latest cells averaged 0.933, and the fix hardly changes that data's searches.

## Tests

`test_recall_of_queries_that_blend_several_rows`, in test/regression/test_search.py, has the same clusters in 20 dimensions. It gave 0.901, 0.944 and 0.948 before, and 0.965 to 0.978 in ten runs after.
The review's own trial, of 60,800 searches in 520 dimensions on a real cluster, went from 0.915 to 0.971, and from 30 cells to 50.
`TestQueriesBetweenUnevenClustersHaveTheirRecall`, in internal/cluster/reader, gives 0.943 without blends and 0.980 with them.
