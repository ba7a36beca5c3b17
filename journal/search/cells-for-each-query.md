# Giving each query the cells that it needs

The steeper taper and the rarer second rounds are only in history, at e5c8c0f2. They gained nothing [on a cluster](close-pairs.md#on-a-cluster), and broke the tests of bug 342.

## The problem

The usual searches get a recall of 0.975, so that [the broadest categories](../bugs/bug-332-recall-of-broad-categories.md) get 0.95. The narrowest get 0.997. We expected a rule that gave every category 0.955 to save a third of the cells.
**At the same recall for the worst categories, replays found 5 to 10%. [The real router](close-pairs.md#with-the-calibrator) showed only fewer second rounds.**

## How we measured

We recorded the 2,000 nearest centroids and the 24 nearest rows of 36,800 queries, with the real router and codes, and replayed them through `recallbench`. There were 40 categories of 500 queries, so a category's recall has a standard error of about 0.003.
*Worst five* is the mean of the five lowest. *Cost* is the common queries' cells, plus 1.2 times that for each further round, which is about what [the profiles at 300M rows](../performance/steady-full-load.md) show.
*Level cost* scales that to a worst five of 0.955, by the power 0.65 of the misses. Replays of one setting differ by about 5% in cost, and 2% in level cost.

## What any rule could gain

On 10M of the benchmark's rows, we fitted the logarithm of a query's cells directly to the aim: the fewest cells with a worst five of 0.955. Codes lose nothing here, and the fits were judged on their own data.

| The rule knows | Cells |
|---|--:|
| How distances rise up to the 120th centroid, much as the router does | 161 |
| That, and their absolute size | 161 |
| How they rise at the 1st, 30th and 120th | 155 |
| And at the 500th, which a route does not score | 147 |
| The first three, and the kth distance, the residuals and the ranks of the hits, which take a round to learn | 132 |
| The category itself, with one count for each and a recall of 0.958 | 128 |

We were sure that absolute size would tell a broad category from a narrow one. It adds nothing. And the narrow categories, whose recall is so high, already take only 50 to 90 cells, so there is little to take from them.

A better order of cells does not help either. For a mean of 0.975, distance and rank need 132 cells. With the kth distance, each cell's radius and population, and five measures of how the nearer centroids shadow it, a Poisson regression needs 124.

## Settings of the production calibrator

These add 0.003 of misses for the codes. Each line is one change by itself.

| Variant | Level cost at 10M rows |
|---|--:|
| Before | 168 to 169 |
| Classes of their own for searches with a large first round, at budgets of 60 to 85% | 166 to 175 |
| Other weights for the hits' rank, the cells probed, the margin or the kth distance | 166 to 210 |
| Second rounds for 20% of searches, not 6% | 190 |
| For 2% | 162 |
| The first round tapers with a power of 15, 25 or 50, not 10 | 164, 159, 155 |
| **Two changes: a power of 20, and second rounds for 3%** | 154 |

Beyond that, queries shrunk to 0.7 of their length fall under 0.95, since only a second round can see that they are hard. So we kept those two changes, and the budget of 60%.

| Data | Before: cells, further rounds | After | Worst sort: before | After |
|---|---|---|--:|--:|
| The benchmark's, 10M | 162, 0.07 | 171, 0.04 | 0.953 | 0.954 |
| 2M, another seed | 126, 0.07 | 122, 0.04 | 0.954 | 0.952 |
| Text recipe, 600,000 × 768 | 271, 0.10 | 288, 0.07 | 0.965 | 0.963 |
| WordLlama, 819,000 package summaries | 772, 0.49 | 737, 0.37 | 0.978 | 0.974 |
| Uneven, 1M | 114, 0.15 | 119, 0.10 | 0.966 | 0.957 |

The first two lines add 0.006 for the codes. The others add 0.003, and had a taper's budget of 2,100 in place of 1,400, for which the calibrator makes up.
**So the cells are about as many as before, and the gain is a quarter to two fifths fewer second rounds.** At 300M rows, routing those took 12% of a gateway.

With only 0.003 for the codes, the old settings gave a category of the second line 0.940, and the new ones 0.952. The real codes lose more: 1,156 cells of the 10M rows gave 0.9928.

## The codes' loss is the larger lead

That 0.007 is a quarter of the misses that a class plans on. In the replay, 0.003 less saves a tenth of the level cost. By arithmetic, most of it is the byte codes swapping the tenth row and the eleventh. We costed three cures, and built the second:

- **A further round for the searches whose cut is close,** about one in eight, would save about 6% of a query at 300M rows. It adds a round trip where the p99 already binds.
- **Nodes settle their own close pairs.** We expected nine reads for each search to cure under half. [It does better](close-pairs.md).
- **Two more bits for each dimension** cure three quarters, for 18% more memory.
