# Bug 332: the queries about a broad category miss their recall

State: partly fixed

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

A common class plans on 60% of the misses. That work also tapered the first round with a power of 10 in place of 6. This tree does not, since the constants for that power were not kept.
The budget alone has not been replayed, and 65% alone gave 0.948, so the worst category may still fall just short. The table is for both changes. Each figure is from eight replays.

| Data | Common queries: recall, cells before | After | Worst sort: before | After |
|---|---|---|--:|--:|
| The benchmark's, 2M | 0.966, 87 | 0.977, 114 | 0.939 | 0.958 |
| 500,000, another seed | 0.967, 62 | 0.977, 79 | 0.936 | 0.958 |
| 1M, a seed that we had not tuned on | 0.968, 69 | 0.976, 84 | 0.935 | 0.953 |
| Text recipe, 400,000 × 384 | 0.976, 175 | 0.984, 221 | 0.960 | 0.975 |
| Uneven, 1M | 0.990, 118 | 0.990, 117 | 0.967 | 0.967 |
| Uneven, 400,000 | 0.991, 77 | 0.991, 77 | 0.957 | 0.953 |

## Cost

Searches probe 22 to 31% more cells, except on uneven rows. The text recipe pays though it had no need. No rule can protect a sort that looks usual and is harder still: the worst that we found has 0.003 to spare, which is about the error of its figure.

## Tests

`TestASortThatLooksUsualAndMissesHalfAsMuchAgainHasItsRecall`, in internal/index/recall. `TestRecallIsMetAtOnceAndThenWithLittleToSpare` now asks that half of the budget is used, where it asked for half of the misses allowed.
