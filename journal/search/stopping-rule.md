# When a search stops

## The problem

Until 771d460 a gateway [tuned one nprobe](recall-tuning.md) for each power of two of k, on samples from which it had removed the
filter. A filtered search multiplied that number by [fitted constants](filters.md). Outside tests showed what follows from one number:

| Search | Recall |
|---|---|
| "Like this listing, but another product", where products have 100 near-copies | 0.77, with the gauge at 0.995 |
| Filters unrelated to the vector that pass 10% and 1%, on such data | 0.90 and 0.80 |
| Keyword queries on text embeddings, after listing-like queries | 0.925 to 0.944 |
| The first searches with a large k; traffic that turns from easy to hard | 0.75; 0.83 |

Near-copies make unfiltered searches trivial, so the tuner chose 8 cells, and every other kind inherited that. Our tests missed it because
[the benchmark](../performance/marketplace-workload.md) sent one kind of query at a time, drawn as the rows were, and reported one mean after a warm-up.

## How we compared rules

We clustered seven data sets with the production code. For 400 queries of each kind (2,000 where the tables say so) we listed the cells in order of
centroid distance, with the true neighbours in each. Any rule can then be replayed offline, checking after every 19% more cells. Quantisation, the cost of a
round and the regions that routing does not open are left out here, and measured on real clusters at the end.

| Name | Data |
|---|---|
| standard | 4M x 128, the benchmark's recipe |
| market | 1M x 128. Half the rows are products with 100 near-copies, and half are one-off items |
| copies | 100,000 x 128, all of them near-copies |
| WordLlama, MiniLM | One-line summaries of software packages: 625,000 x 256 and 200,000 x 384 |
| noise | Gaussian, 300,000 x 8 and 200,000 x 64 |

Each rule has one threshold. We set it so that listing-like queries with k = 10 get 0.96, and looked at what the other kinds then get. A good rule
needs few cells, and gives every kind 0.96 with that one threshold. In what follows D is the distance to the last centroid probed, and τ is the distance to the kth row.

## Rules with one signal

Cells give recall and mean nprobe. The first six rows are on the standard data.

| Kind | A fixed nprobe | Ratio: D/τ | Late hits | Gap model | Margin over the nearest centroids |
|---|---|---|---|---|---|
| Listing-like | 0.962, 108 | 0.960, **76** | 0.962, 126 | 0.960, 105 | 0.960, **73** |
| k = 1 | 0.978, 108 | 0.877, 17 | 0.975, 118 | 0.895, 31 | 0.973, 55 |
| k = 1,000 | 0.800, 108 | 0.999, 1,976 | 0.992, 852 | 0.997, 1,183 | 0.835, 135 |
| Unrelated filter, 1% | 0.795, 108 | 0.999, 1,999 | 0.930, 500 | 0.999, 7,777 | 0.830, 134 |
| Other categories, 10% | 0.713, 108 | 0.993, 1,031 | 0.946, 703 | 1.000, 8,334 | 0.665, 113 |
| Vague | 0.931, 108 | 0.947, 118 | 0.916, 159 | 0.951, 165 | 0.942, 114 |
| WordLlama, keywords | 0.924, 512 | 0.893, 371 | 0.973, 1,162 | 0.945, 599 | 0.931, 373 |

- **The ratio rule** stops when D exceeds a multiple of τ. It is efficient for any one kind, but its threshold does not carry over: it
  probes five times too much for a large k, and is the worst of all for keywords.
- **Late hits** stops when few of the best 24 cells were in the farther half of those probed. It assumes nothing about the geometry, and is the most even across
  kinds. It is also noisy, and needs two thirds more cells than the ratio rule.
- **The gap model** fits, within each query, the distribution of a cell's nearest row less its centroid's distance, and sums the tail over the cells to come. We expected it
  to win, since it has a hundred observations where the others have ten. We tried five ways to fit the tail, and all lost. The misses lie nearly three
  standard deviations out, where a hundred observations say little. Under a filter the cells with one passing row widen the fit.
- **The margin** of D over the mean of the eight nearest centroids needs no reply at all. It is the most efficient, and blind to filters and to k.

## Combining them

We then fitted the logarithm of the miss rate to up to 19 features, leaving out the data set on which the fit was tested. Five features gave nearly all the
gain. Gradient-boosted trees on all 19 were no better: 84 cells on the standard data against 77, and 0.937 for WordLlama's keywords against 0.940.
So we kept a formula, with its coefficients rounded:

    missed ≈ 3.5 × (HitRank / nprobe) × exp(-9 × (D - (Nearest + τ) / 2) / Spread)

HitRank is the geometric mean rank of the cells that the rows came from. Spread is a row's residual times the gradient of the metric. Since the formula uses only
differences of distances, it serves inner products too. A query node adds two floats to each hit for it.

Both of those terms were nearly left out, because a rule of D, τ and Nearest alone needs no change to the messages. With 2,000 queries a kind:

| Rule | Standard: cells | Standard, vague | WordLlama: cells | WordLlama, keywords |
|---|---|---|---|---|
| D, τ and Nearest, relative to D | 79 | 0.913 | 331 | 0.905 |
| With HitRank | 77 | 0.928 | 284 | 0.929 |
| With Spread instead | 75 | 0.964 | 310 | 0.906 |
| With both (weights of 10 and 0.8 for the two terms) | 77 | 0.954 | 277 | 0.928 |

The threshold that gives 0.96 now varies by a factor of five over the seven data sets, where the ratio rule's varied from noise to text by many orders of magnitude.

**No fixed rule was enough.** Every one, the trees too, left some kinds between 0.88 and 0.93 when the commonest had 0.96. Those were keywords, and filters that reject
the query's own neighbourhood. Hence the calibration.

## Calibration

A sample is an answer that a client really got. The gateway searches the same snapshot again, with the same filter, eight times the cells, no node left out, and
ranking by raw vectors. So the metric counts everything that lowers recall, including skipped owners and shed load. The old sample reran the query at doubling
efforts, without its filter, at about twenty searches' cost.

Samples correct the prediction by one factor for each *class*: the real misses, plus a standard error, over the misses at which searches were allowed to stop. A class is the
search's kind (metric, shape of filter, power of two of k, recall asked for), and two things that it saw: how far τ lies beyond the nearest centroids, and how steeply centroid
distances rise. We tried eight ways to draw classes, with a common kind setting the thresholds and a rare one living with them:

| Classes by | Other categories 10%, among searches of one's own | Market, vague |
|---|---|---|
| Nothing | 0.800 | 0.868 |
| Distance to the nearest centroids | 0.810 | 0.798 |
| nprobe | 0.850 | 0.915 |
| τ beyond the nearest centroids | 0.944 | 0.906 |
| That and nprobe, with the final rule and a smaller budget for rare classes | 0.963 | 0.973 |

The code uses the slope in place of nprobe, which would depend on the class's own threshold. A third dimension, the distance to the nearest centroids in Spreads, raised
sampling by half or more and helped no kind reliably in four settings. Without the slope, queries unrelated to the MiniLM rows fell to 0.905.

Keywords stayed the hard case, at 0.950 offline. They overlap with short listings in every feature that we have, and miss half as much again at equal features. What helps is
that they fall mostly in classes that are rare. So a common class plans to use 85% of the misses that its target allows, and a rare one 45%. That costs about a fifth more cells on
the standard data. In a new kind every class counts as rare, and the correction starts at 3, which is what makes the first hundred searches right.

Two changes came after a real cluster gave WordLlama's keywords only 0.941 in their first hundred and 0.960 over six hundred, and queries unrelated to its rows 0.943. The fitted formula
had a factor for the fraction of cells left, to the power 0.65, which let searches of such hard data stop sooner. Removing it added 0.005 to keywords and 0.010 to unrelated queries, for 8% more
cells. And classes whose centroid distances are flat now always get the smaller budget; a form of that added 0.010 and 0.017, for 19% more. Neither applies much to the standard data. The tables
above and below were made before both.

Rehearsals are gone. They gave a restarted gateway its nprobe before any traffic. Now it probes more for its first few thousand searches instead: see the table below.

## Rounds

A further round costs a message, which is worth about a hundred cells, so the first round is sized to be the last for 92% of unfiltered searches. It still
[tapers](routing-table.md) by the centroids' distances. These are from the production routing, codes and calibrator in one thread, with a rare kind as 2% of the traffic.
Recall is against the reference, so it leaves out what the codes lose. They were run with 7% and 12% of second rounds; the code has 8%.

| Data | First 5,000 searches: cells, recall | Settled, 12%: cells, recall | Settled, 7% | The rare kind at 12% and 7% |
|---|---|---|---|---|
| Standard (the old tuner: 91 cells for 0.961) | 98, 0.962 | 93, 0.971 | 93, 0.972 | |
| Market | 95, 0.982 | 88, 0.984 | 88, 0.983 | 0.960, 0.957 |
| MiniLM | 293, 0.984 | 172, 0.976 | 179, 0.975 | 0.961, 0.961 |
| WordLlama | 872, 0.982 | 770, 0.983 | 760, 0.982 | 0.961, 0.958 |

**Easy queries got cheaper only where most queries are easy.** On the market data, stopping at the first chance would average 44 cells, but half the searches would then need a
second round, which by our estimate costs as much as the cells saved. And on text embeddings the common kind now gets 0.98 and probes about twice what 0.96 needs. That is the price
of a rare kind that we cannot recognise.

## Wrong guesses and bugs

- Inner-product searches had 0.947 in their first hundred, because each class learnt alone and slowly. A class now starts from twice the correction of its whole kind.
- Just after a change of metric a node scans raw vectors, and its hits had no residual. The rule read a Spread of zero as certainty, and recall fell to 0.73. A unit test caught it.
- `recall: 0.99` could not be met by cells alone. A node settled close calls at the 13th row, which is what a gateway asks for, and not at the 10th. From 0.98 up it now ranks by raw vectors.
- **More cells cannot mend what the codes lose.** On the copies data, "another product" got 0.94 from its first hundred and then 0.953, with 98 cells, where a target of 0.99 got 0.999 from 57.
  The other product's hundred copies are almost equally far from the query, and the byte codes misordered them around the 10th. A node now reads raw vectors when the codes' error is over 5% of the range of distances in
  the last two thirds of its result. That gave 0.993 from 54 cells (at 4%, which also read vectors for plain noise), and raised reads on the standard data from 0.02 to 0.08 a query.
- We first rested the sampler for twice a sample's duration. Under overload that would have slowed learning just when the extra cells hurt, so the rest goes by cells.
- In a model where the real misses are ten times the prediction, the first hundred searches that asked for 0.99 got 0.987. Six times is met. The worst class that we measured was about five.

## On real clusters

These are single runs of `tidewater bench --workload marketplace` at 8a998a7, under churn, after the [review](../reviews/review-of-the-search-path.md) and with the [new layout](filter-layout.md).
Each has thirteen kinds of search. Vague and keyword queries are 2% of the traffic. [The old figures](../performance/marketplace-workload.md) are of 5685f9e.

| Data | Lowest recall of any kind | Lowest in a first hundred | Vague or keyword queries: before, now | Greatest error of the metric |
|---|---|---|---|---|
| Synthetic, 1M rows | 0.970 | 0.981 | 0.901, 0.980 | 0.005 |
| The same, asking for 0.99 | 0.997 | 0.997 | | 0.002 |
| WordLlama, 500,000 rows | 0.983 | 0.986 | 0.921, 0.984 | 0.005 |
| MiniLM, 100,000 rows | 0.986 | 0.989 | 0.934, 0.987 | 0.004 |

On 100,000 rows that were all near-copies, the first hundred searches had 0.993 for "another product", 0.997 and 0.996 for filters that pass 10% and 1%, 0.996 for k = 1,000, and 0.989 for
random queries after easy ones. That run was of an earlier build, just after the fix to close calls.

### The standard workload is slower

The aim was to be no slower than 5685f9e, and **it is missed by about a tenth**. These are microseconds of CPU for each query, in all roles, with the old and new builds alternating on an otherwise idle machine.
The cluster had six cores and 2M rows, and each window was 45 s after 25 s of warm-up. The new build, 2917f09, also has everything else that changed meanwhile.

| Rate | 5685f9e | 2917f09 | Recall, old and new |
|---|---|---|---|
| 4,000 a second | 1,009, 957, 834 | 1,083, 1,044, 1,113 | 0.960 to 0.965; 0.969 to 0.974 |
| 7,000 a second | 785, 757, 682 | 834, 844, 825 | 0.963 to 0.965; 0.968 to 0.974 |

At 7,000 the old build passed once in three, and the new one never. In a pair of profiles at 5,000 a second (619 and 670 µs), index nodes took 16 µs more, because the planner now
[rewrites some regions early](../handoff/load-memory.md) and the old build had hardly begun to compact. Gateways took 17 more and query nodes 13. Second rounds explain most of those two: each costs about 300 µs with its cells.

The old tuner met the target on average by letting hard queries fall well below it. Holding each class to the target raises the mean recall by about 0.007, and that takes more cells.
We tried four other settings, one run each beside the old build, and none closed the gap:

| Setting | CPU, µs | The old build beside it | nprobe | Recall |
|---|---|---|---|---|
| Second rounds for 4% of searches, and a least correction of 1/8 | 765 | 711 | 110 | 0.967 |
| That, with a visit priced at 80 cells and short codes bounded at 1.75 standard errors | 779 | 711 | 123 | 0.970 |
| Second rounds for 5%, a least correction of 1/10, classes common from 5%, and a budget of 90% | 785 | 634, in a run that stalled | 125 | 0.973 |
| That, with fewer classes counted as flat and a visit priced at 25 cells | 772 | the same | 113 | 0.969 |

Fewer second rounds only bought a larger first one. We did not compare the builds at 10M rows or in a long steady state, where compaction would be equal and more classes would have their samples.

## What is left

- A kind that looks like a common one in every feature, and is much harder, gets that one's calibration. Keywords have about 0.01 to spare.
- The metric's labels are the kind, so it averages keywords with other unfiltered searches.
- The standard workload paid for the promise, as above. [A later entry](fewer-cells.md) found why, and changed the classes and the first round.
- Each gateway learns alone, and forgets when it restarts.
- The reference misses too, so on very hard data the metric is high by about a tenth of the misses.

## As built at cluster version 38

[The design page](../../docs/design/index.md) has the outline. These are its details and special cases.

### How many cells to probe

A search probes cells in rounds, nearest first. The first round's nprobe is what [searches of the same kind](../../internal/index/recall/calibrator.go) have needed.
A **kind** is the searches with one metric, shape of filter and recall target, and about the same limit. Its **classes** tell them apart by what each search sees, and are calibrated separately.
After each round, the [stopping rule](../../internal/index/recall/rule.go) predicts the share of true neighbours in the remaining cells. The first round is [sized](../../internal/index/recall/rounds.go) so that few searches need another, and fewer still in a large collection.
A few answers are [compared](../../internal/cluster/reader/sample.go) with a much wider search, and now and then with [one of every cell](../../internal/index/recall/audit.go). That calibrates the rule and gives the recall metric. A kind with few samples probes more cells.
The gateway also checks [blends of several queries](../../internal/index/recall/blend.go), which stand for rare, hard ones. While those miss too much, the whole kind probes more.
Searches that look [much harder](../../internal/index/recall/outlier.go) than the rest of their kind are calibrated apart.

Above about 13M rows of 128 dimensions, or 2M of 768, samples are scarce, so the gateways [pool](../../internal/cluster/serving/samplepool.go) theirs.

Sampling never stops, and older samples count for less, so the calibration follows drift. [CUSUM tests](../../internal/index/recall/change.go) notice a sudden change, and the class then forgets its older samples.
In a large collection, a busy class's effort [rises slowly](../../internal/index/recall/slew.go), unless [many samples](../../internal/index/recall/shortfall.go) agree that recall is short.

Under IP, a row that is much longer than the rest can win from any cell. So query nodes and mirrors list their long rows, and the view has each region's [greatest length](../../internal/storage/view/lengths.go).
A search [ends](../../internal/cluster/reader/long.go) by asking for the long rows of the regions that it has not visited, if they could enter its result. Rows of equal length never need that round.

## What promise 12 rests on, at cluster version 38

A sample is compared with a search of five times its cells.
Some are also compared with a search of every cell, which shows rows that routing cannot reach: one in 2.4 s on each gateway at 10M × 128, and all of them while such rows are being found.
Queries that lie between clusters, or have no look-alike rows, can look like the usual ones, so a gateway [tries some of its own](../bugs/bug-324-recall-of-blended-queries.md). On very uneven clusters, holding those to the target nearly doubles every search's cells.
When a kind suddenly becomes harder, its recall dips until samples show it: for about a thousand searches if its misses grow several times, and ten or twenty thousand if they only double.
The searches that follow then aim higher, to [make up the average](../bugs/bug-196-recall-after-a-class-becomes-harder.md).
