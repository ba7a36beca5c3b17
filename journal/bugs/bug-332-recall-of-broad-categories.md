# Bug 332: the queries about a broad category miss their recall

State: fixed

Found by: a replay on fresh seeds, made to check the fixes of [bug 305](bug-305-recall-of-a-rare-kind-of-vector.md) and [bug 324](bug-324-recall-of-blended-queries.md). It breaks promise 12 (P36).

The runs below were made on the work that is kept in e5c8c0f2. See [what was ported](../testing/ported-fixes.md).

## How it showed

The hardest fifth of the benchmark's queries averaged 0.93. That alone breaks nothing, since the fifth was chosen by its results. So recallbench scores 32 sorts that a user could name beforehand:
24 single categories, means of 2, 3 and 8 rows, a + b - c, and noisy, shrunk and stretched queries. The rare sorts are a tenth of the traffic together.

On 2M of the benchmark's rows, four categories had 0.938 to 0.947, and queries shrunk to 0.7 of their length had 0.947. The common queries had 0.966. Blends met their target on every set, so the fix of bug 324 holds.

## Cause

A class was held to 85% of the misses allowed, on average. A category with a wide spread falls in the common class, nearly all its searches stop near the allowance, and they miss 1.6 to 2 times the mean.

## What was tried

**We expected a rule that rests on each query's own evidence to be both safer and cheaper. It was neither.** We refitted the prediction by logistic regression, let each search stop at the first of a fine series of rounds, and set the threshold so that common queries miss 0.035.

| Features | Cells | Misses of the worst category | Of the worst blend, on uneven rows |
|---|--:|--:|--:|
| The rule in use | 76 | 0.077 | 0.079 |
| Its terms, with free weights | 82 | 0.070 | 0.082 |
| And the kth distance and the residuals, relative to the centroids' distances | 83 | 0.063 | 0.077 |
| Thirteen, with late hits and the spread of the hits | 82 | 0.063 | 0.090 |

Thirteen hits say too little about where a fourteenth lies. So we compared ways to buy slack, under the production calibrator. Each line is four replays of 150,000 searches, whose cells vary by about 5%.

| Change | Cells | Worst sort |
|---|--:|--:|
| None | 82 to 89 | 0.935 to 0.941 |
| No credit for a kth row that is nearer than the centroids | 88 | 0.940 |
| Second rounds for 15% of searches, not 6% | 84 | 0.938 |
| A budget of 65% | 103 | 0.948 |
| A budget of 70%, and a first round that tapers with a power of 10, up to three times the nprobe | 96 | 0.949 |
| A budget of 65%, that power, no such credit, and a margin weight of 13 | 106 | 0.958 |

All lie near one curve. We left the formula alone, because filtered searches rely on it and the replay has no filters.

## Fix

A common class plans on 50% of the misses, where it planned on 85%. We first took 60%, which had sufficed together with a steeper first round that this tree lacks. Alone it failed on the third fresh seed.
Each figure is from six replays of 150,000 searches, by that commit's recallbench with this tree's first round. The last two columns include the strangers of [bug 455](bug-455-rare-kind-search-misses-recall.md).

| Data, and seed | 85%: worst sort, and the common queries' cells | 60% | **50%** |
|---|---|---|---|
| The benchmark's, 2M, 71 | 0.925, 79 | 0.955, 114 | 0.961, 125 |
| 1M, 72 | 0.931, 73 | 0.955, 104 | 0.957, 107 |
| 500,000, 74 | 0.923, 56 | 0.947, 73 | 0.956, 81 |
| Uneven, 400,000, 73 | 0.963, 75 | 0.965, 77 | 0.966, 78 |

## Cost

Searches probe 45 to 58% more cells than in 9c5d3a5, and 4% more on uneven rows. Throughput was not measured, and the text recipe was not replayed.
No rule can protect a sort that looks usual and is harder still: the worst that we found misses 2.3 times the mean, and has 0.006 to spare.

## Tests

`TestASortThatLooksUsualAndMissesHalfAsMuchAgainHasItsRecall`, in internal/index/recall.

`TestRecallIsMetAtOnceAndThenWithLittleToSpare` guards against wasted cells. It asked that half of the misses allowed be used, which a class that plans on half cannot do.
Half was 59% of the old budget, so it now asks for 59% of the budget. Its limits on missing too much are unchanged.
