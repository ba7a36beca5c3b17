# Why searches get more recall than they ask for

## The problem

Searches that ask for 0.95 get 0.98 to 0.99, and 0.99 or more on wide rows. A prototype had found that 0.955 takes half the cells of 0.98. The aim was a mean of 0.975 or less, with promise 12 intact.
**That aim is missed, and on our data the two cannot both hold.** What could be removed was a swing under overload, and part of a young class's margin. **Neither gain showed on a cluster.**

## How we measured

We logged each class's state every ten seconds on real clusters, and replayed the calibrator with `recallbench`. That now also has a busy sampler, 768 dimensions and real embeddings.
It had kept a taper that the router no longer has, which we corrected. The real embeddings are of Python packages' summaries: 250,000 by WordLlama and 100,000 by all-MiniLM-L6-v2.
In the tables, a cell has the common queries' recall, their cells, and the recall of the worst of 32 sorts, or 33 with keywords.

## What holds recall high

| Cause | Evidence | Done |
|---|---|---|
| The broadest categories miss 2.1 to 2.6 times the mean | The next table | Nothing can be, without a better rule |
| Under overload the first round swings | On an overloaded cluster it read 1.5, 2.7, 2.1 and 4.3 times the usual, ten seconds apart. Another kept within 1.6 to 1.8, but for one stall | Cured |
| A young class adds a prior and a standard error | A class of wide rows had missed 0.009 in 98 samples, and counted that as 0.015 | The prior now fades |
| Wide rows are sampled slowly | 3 samples a second, against 8 or more for narrow rows, and about 1 on a busy machine | No |
| One first round serves easy and hard classes | On wide rows, a sixth of the searches miss 0.002, and nothing lets them stop sooner | No |
| Drift makes new classes, which start young | Wide rows under drift: a fifth of the searches were in classes of under 14 samples, and probed three times the cells | No |

## The steady state has little to give

These are three replays of 200,000 searches each.

| Variant | The benchmark's, 2M | 500,000 | Text recipe, 1M × 768 | WordLlama |
|---|---|---|---|---|
| As it is | 0.981, 126, 0.960 | 0.981, 81, 0.958 | 0.987, 272, 0.966 | 0.986, 431, 0.978 |
| A least correction of 0.04, not 0.14 | The same | The same | 0.986, 265, 0.963 | 0.986, 432, 0.978 |
| That, and a budget of 60%, not 50% | 0.976, 107, **0.949** | 0.979, 75, 0.951 | 0.984, 242, 0.955 | 0.983, 419, 0.973 |
| That correction, and half the standard error | 0.979, 118, 0.956 | 0.978, 73, **0.946** | 0.986, 261, 0.963 | 0.985, 415, 0.976 |
| That correction, and second rounds for 15% of searches | 0.980, 117, 0.959 | 0.980, 77, 0.958 | 0.985, 255, 0.967 | 0.981, 401, 0.969 |
| That correction, and a taper with a power of 12, not 6 | 0.981, 126, 0.962 | 0.982, 82, 0.957 | 0.985, 250, 0.962 | 0.984, 408, 0.976 |

So a mean of 0.976 already takes a category under 0.95. We were sure that the least correction held the wide rows up, since three of their four classes sit on it. It does not: the fourth sets the first round.
More second rounds save 4 to 7% of the cells, which the rounds take back. [A rule that knew each query's category](cells-for-each-query.md#what-any-rule-could-gain) would save only a fifth.

## Overload

Each search moved the first round's size as if it had used the present one. Behind a queue it had used a size from a thousand searches ago, so the size overshot both ways.
Too large wastes cells, and too small wastes rounds. A search now cannot move it more than 15% beyond the size that it used. These are mean cells in a model, where the searches' needs are log-normal.

| Searches in flight | 1 | 100 | 1,000 | 5,000 |
|---|--:|--:|--:|--:|
| Before, two seeds | 219, 218 | 219, 218 | 375, 377 | 406, 367 |
| After | 219, 218 | 218, 217 | 218, 216 | 220, 215 |

## Young classes

The prior now fades between a class's 56th and 128th samples, so its first hundred searches are as before. These are twelve replays of 80 s at 500 searches a second, with ten samples or blends a second.

| Data | Before | After |
|---|---|---|
| The benchmark's, 2M | 0.984, 142, 0.963 | 0.982, 132, 0.961 |
| 500,000 | 0.984, 92, 0.964 | 0.983, 88, 0.961 |
| Uneven, 400,000 | 0.993, 86, 0.972 | 0.993, 85, 0.972 |
| Text recipe, 1M × 768 | 0.990, 332, 0.977 | 0.990, 323, 0.974 |
| WordLlama | 0.988, 437, 0.982 | 0.987, 418, 0.980 |
| MiniLM | 0.985, 151, 0.978 | 0.984, 148, 0.978 |

Two other ideas lost.

- **Making every young class's samples urgent** raised the cells, from 145 to 162 on the first set. Tiny classes then took the sampler from the common one.
- **A prior of 0.5 once the kind has its samples** saved 7% on the wide rows and nothing elsewhere. It would triple what a new, hard class misses at first, so we left it.

## On a cluster

The builds alternated on a 32-core machine, where three clusters ran at once on cores of their own. Each had one gateway, and a window of 45 to 60 s that began 15 s after the first search.
Cells are the mean of the gateway's metric. Two of the old build's wide runs passed our time limit before they reported.

| Rows; queries a second | Build | Cells | Recall, ± 0.002 | Processor ms a query, all roles |
|---|---|---|---|---|
| 3M × 128; 3,000 | Old | 192, 164, 166 | 0.980, 0.983, 0.979 | 1.03, 0.96, 0.94 |
| | New | 172, 194, 202 | 0.980, 0.984, 0.982 | 0.99, 1.04, 0.99 |
| 600,000 × 768, text; 1,200 | Old | 399, 463, 464 | 0.987 | 3.42 |
| | New | 315, 447, 473 | 0.982, 0.988, 0.989 | 2.82, 3.36, 3.33 |
| 1M × 128; 9,000 on three cores, of which about half failed | Old | 226, 191, 144 | 0.986, 0.984, 0.981 | |
| | New | 194, 171, 174 | 0.980, 0.983, 0.983 | |

**These show no gain, and the new build's narrow runs are if anything worse.** Each run drew new rows, and runs of one build differ by up to half, so three cannot show the few percent that the replays predict. We should have paired the seeds.
Under overload the worst run fell from 226 cells to 194, which fits the model but does not prove it. We did not run real embeddings, or drift, on a cluster with the new build.

The best leads are a steeper taper for text, which saved 6% of the cells and some second rounds in replays, and sampling classes by their cost instead of their traffic.

## The tests of recall

The three cluster cases that rest on a calibrated class ran ten times with each build. Their rows are fixed, but the cells and the samples differ each time. These are means and standard deviations.

| Bug | Its limit | Before | After |
|---|---|---|---|
| 305 | 0.94 | 0.983 ± 0.004 | 0.985 ± 0.003 |
| 324 | 0.95 | 0.979 ± 0.002 | 0.978 ± 0.003 |
| 455 | 0.95 | 0.974 ± 0.004 | 0.974 ± 0.006 |
