# A review of the search path

A reviewer who wrote none of [the stopping rule](../search/stopping-rule.md) or the lists by value read both, and attacked them on real processes with data unlike the
benchmark's. Recall below is against a brute-force search, for each hundred queries in turn. One such figure has a standard error of about 0.01, and more when
k is 1. The machine was shared and busy, so nothing here measures time.

## What held

Every answer was checked for its length, for duplicates, against its filter, and for scores within 1%. None was wrong.

| Attack | Recall of each hundred |
|---|---|
| IP on 300,000 rows whose lengths are log-normal, with σ of 0.3 and 1 | 0.97 to 1 |
| IP on a million unit rows, of which 1% are 1.6 times as long, or 0.1% three times | 0.96 to 1 |
| Groups of 300 exact or nearly exact copies, with fresh queries as 2% of the traffic | 0.967 to 1 |
| COSINE in 768 dimensions, with k from 1 to 16,384 (the data proved too easy to say much) | 1 |
| Uniform data in 8 and 16 dimensions, and queries from outside it | 0.965 to 0.999 |
| 40,000 sealed rows and as many just written, half of them from another distribution; filters that pass only the newest | 0.977 to 1 |
| Ten query nodes; a filter for the opposite corner of the space; k of 16,384 | 0.97 to 1 |
| Six query nodes on one core, under a flood of batches in which more than half the calls failed | 0.976 to 0.986 |

Asking for 0.99 gave 0.992 or more wherever we tried it in those runs.

We also ran 70 s of upserts and takedowns of 1,500 neighbours at a time, through a pause and a kill of a query node, compactions, and two changes of metric.
In the last two runs, of about 7,500 searches each, no row was deleted, superseded or missing from the search for its own vector. Earlier runs reported such misses,
but the checker had not excused the moments after the change to IP, under which a row need not be its own best match. About 45 searches failed in each run. The test
releases the collection twice, which would explain them, but we did not record their errors. The race detector found no race. The metrics page survived odd values
of `recall`, the limit of 128 kinds, and a collection that was dropped and made again.

We expected groups of exact copies to defeat the rule, since their residuals are zero and it divides by them. They did not.

## What broke

The last column is from one run of the final code. The builds in between are given below.

| Case | Before | After |
|---|---|---|
| Two dimensions, with a filter that passes only the far side | 0.977, 0.895; the metric said 0.978 | 0.990, 0.987 |
| Clusters of very different widths, searching another category | 0.909, 0.963, 0.989 | 0.981, 0.990, 0.992 |
| The same, asking for 0.99 | 0.946, 0.997 | 0.997, 0.997 |
| Rows in groups of 12, with k = 15 as 2% of traffic that has k = 10 | 0.931, 0.911; the metric said 0.999 | 0.982, 0.975 |
| IP, where one row in 5,000 is twice as long | 0.874, 0.948, 0.955 | 0.959, 0.976, 0.971 |
| The same with k = 1 | 0.89, 0.98, 0.92 | **0.94**, 0.99, 0.98 |
| The same, asking for 0.99 | 0.892, 0.968 | **0.982, 0.986** |
| A new kind of search during the flood | no metric after 50 searches | 0.9795, for a true 0.980 |

The first hundred searches of another category had 0.958, 0.917, 0.979, 0.985 and 0.951 on the builds in between. The first hundred under IP had 0.913, 0.962 and 0.941,
and with k = 1 they had 0.88 or 0.89 each time. So neither case has much to spare.

**The margin was measured from the wrong place when rows were far away.** The rule compares the farthest centroid with the midpoint of the nearest ones and the
kth row. A node that searches a whole region can find rows far beyond the cells probed, and the search then stopped before it had reached their distance. The margin is now
measured from at most half a Spread before the kth row. The data behind the rule had few searches whose rows lay so many Spreads away.

**Limits from 8 to 15 shared their calibration.** They still share a series of the metric, but a class now includes the limit's first four binary digits. Every earlier test
gave each limit a kind of its own.

**The correction could not exceed 100, and grew only in proportion to the misses.** The prediction is an exponential, so when it is wrong it can be wrong by far more. In the
calibrator's model, a class that missed a thousand times the prediction stayed at 0.68 for ever. A class whose correction passes 6 now gets a penalty that grows exponentially with its
misses beyond the budget, and falls again when they stop. In the model it then gets 0.945 from its first hundred and 0.96 after that. We tried two other triggers first:

- An alarm on the existing detector of change, with more frequent samples while it lasted. That biased the samples towards the times when the class probed most, and
  the recall after a change fell to 0.864.
- The same alarm without the extra samples. It delayed the forgetting of old samples, and 4 to 7 runs of 30 were then below the target, against 0 to 2. By our estimate it
  would also have fired often on the standard data.

**A first round that was too large taught too low a correction.** Searches that go far beyond their threshold miss little. The calibrator credited that to the threshold, and
kept the lesson after the round had shrunk. In the model, with 100 seeds and five stretches of each, 34 and 17 stretches of 500 missed a target of 0.95 at the two lowest biases,
and 164 and 25 missed a target of 0.8, the worst with 0.674. Now, until a search has needed a second round or when 64 in a row have not, a sample is credited with at most 1.25 times
its prediction. A lower target also starts with a smaller round. Measured one at a time, the first change left 1 and 0 such stretches at 0.95, and the second 1 and 0 at 0.8.
Our first form applied a cap for a kind's first thousand searches. One run of it on the standard data probed 87 cells against 83, so we narrowed it, before we knew how much such runs vary.

**`RouteWide` overlooked near cells.** It scored only the cells with the lowest bounds, where `Route` goes on to score all whose bounds are within its limit. In 32 dimensions a route to 100 cells
lacked 7.7% of the nearest 50, and now lacks 0.5%. The reference search uses it too. It had no test.

**A new kind was not sampled while others kept the sampler busy.** Up to four samples of kinds that have had fewer than 32 now wait their turn.

**A query node built with the race detector died when it made an index.** A four-byte position was addressed through an eight-byte record, which overhung its allocation.
The layout's author fixed this at the same time, in 77c9910. We added a test that fails without it.

## The cost

On one cluster with a million rows of the standard recipe, two gateways were restarted ten times, and each time were sent the same 12,000 searches. The old code probed 90.5 cells on average
(80 to 98), and the new 89.8 (82 to 97). Runs on separate clusters varied from 75 to 112, which is too much to compare anything. In `TestCostOfFilters` on 1.5M rows,
unfiltered searches went from 118 cells to 112, and nine filters changed by between -7% and +10%.

## The tests that were replaced

| Lost or loosened | What we did |
|---|---|
| The tuner met targets from 0.8 up, with ten seeds, and at every number of samples. Its replacement had one seed, and looked only at the start and the end | Restored. It failed, which is how we found the low correction. It allows one standard error, since a stretch of 800 searches for 0.99 had 0.9894 |
| The ladder's test was deleted with the counts, though the ladder stayed | Restored as it was |
| The size of a sifted set went unchecked, and `Sieve.Next` was checked only from a row that passes | Both are checked |
| The gateway's filtered searches no longer met any scalar index, since reads had stopped building them | Each filter runs without indexes and with them |
| Head starts were tested at a recall of 0.999, which takes another path, and without the filters that they had gained | They run at the default, filtered too |
| The router's walk had tests, and `RouteWide` and `Shape` had none | Both have tests |

The tests of rehearsals, of the ladder of probe counts, of weighted walks and of counts went with their code. Those of starting afresh after the collection or the cluster has grown have no direct
successor; the detector of change and its test cover that. The changes to the tests of `cell`, `sealed` and `query` are as strict as before for what still exists.
We compared 8c1df86 with the versions from before the takedown fixes, and it restores each of its five checks in full.

## What is left

- Under IP, a few rows that are much longer than their neighbours can lie in any cell, and only calibration finds that out. Such a collection then probes half its cells or more, and still
  misses the promise for k = 1 at first and for a target of 0.99. Routing by each cell's longest row would be the cure.
- The metric averages a rare, hard sort of query with the others of its kind. It said 0.999 while such queries had 0.965.
- A caller who cycles through 128 kinds evicts the rarer kinds of others, which then probe more cells and lose their series until they are sampled again. One with very costly filters can
  hold the sampler for 10 s at a time. We found both by reading, and did not measure them.
- After a class suddenly becomes several times harder, the model takes about 20,000 searches to recover, with a recall of 0.89 meanwhile, since a settled class is sampled once in 800.
  That is still so, and is now [bug 196](../bugs/bug-196-recall-after-a-class-becomes-harder.md).
- We did not run real embeddings again after these changes, or one-core nodes in a large cluster, which are the only ones that shed cells.
