# Bug 324: rare queries that blend several rows can miss their recall

State: open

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

## What was tried

We estimated from the first round how many cells a search needs, as `Probed × (missed / 0.04)^(1 / power)` with the power of `growth`, and gave those above the kind's upper quartile their own classes. Each cell is one run: the blends' recall, and the mean cells of all searches.

| Variant | 12,800 searches | 60,800 searches | 1M rows of the benchmark's recipe, 12,800 searches |
|---|---|---|---|
| As it is | 0.902, 34 | 0.915, 30 | 0.985, 135 |
| The hardest quarter apart | 0.923, 31 | | |
| That, with a rare class's budget | 0.958, 44 | 0.960, 44 | 0.985, 142 |

The last cures this case, by slack: the usual queries get 0.99 for up to half as many cells again, and `TestRecallIsMetAtOnceAndThenWithLittleToSpare` fails for overshooting. It was not merged.
Its cost on the benchmark in a steady state is not known. Sizing the first round without that quarter might win some back.

## Tests

`test_recall_of_queries_that_blend_several_rows`, in test/regression/test_search.py. It has the same clusters in 20 dimensions. Three runs gave 0.901, 0.944 and 0.948, so it can pass by luck.
