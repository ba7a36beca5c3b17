# Probing fewer cells (superseded in part by [probing less on text](effort-on-text.md))

## The problem

Searches asked for a recall of 0.95 and got 0.97. A cluster with 5M rows probed 139 cells, and one with 60M rows about 400. On one machine the cells were about a third of all CPU time, and
routing a twelfth. [Tuning the calibrator's constants](stopping-rule.md#the-standard-workload-is-slower) had not helped.

The earlier tests missed the causes for two reasons. They asserted that recall was high enough, and hardly that it was no higher. And routing had been tuned on regions from one k-means, where a cluster's come from splits.

## How we measured

We recorded, for 30,000 queries, the distances to the 1,500 nearest centroids and the cells of the 64 nearest rows. A replay then ran the production calibrator over 100,000 searches drawn from
those, with 6 to 20 seeds. It adds 0.004 of misses for quantisation. Its *cost* is the cells probed, plus those of samples, plus 130 for each further round. A cost varies by about 3% with the seeds, and the
replay's recall is about 0.002 too high, because its reference is perfect. The data were the benchmark's (4M rows), its hard variant (1.5M) and WordLlama embeddings of package summaries (709,000).
The replay was a throwaway program, and is not in the repository.

## What we changed

| Step, each on top of the last | Standard: cost, recall | Hard: cost, recall | Vague queries: standard, hard | WordLlama: cost, keywords |
|---|---|---|---|---|
| Before | 111, 0.972 | 246, 0.979 | 0.985, 0.973 | 777, 0.979 |
| One class for all slopes that are not flat | 98, 0.964 | 230, 0.976 | 0.975, 0.962 | 751, 0.979 |
| Second rounds for 6% of searches, and a budget of 90% | 92, 0.962 | 236, 0.978 | 0.974, 0.958 | |
| Searches steer the first round by their class's share | 100, 0.963 | 245, 0.967 | 0.978, 0.980 | 768, 0.980 |
| Flat means a slope below 1/20, not 1/16 | 85, 0.962 | 161, 0.960 | 0.971, 0.963 | 769, 0.980 |

The budget then went back to 85%, since one replay of a similar setting gave only 0.956. We did not repeat the replay at 85%, so the cell counts in the message of 5f8a3f9 are estimates from the last row. The first hundred searches had at least 0.984 in every row.

**Slopes split ordinary searches into an easy and a hard class.** The hard one, with 70% of the traffic, was held to the target, and the easy ones reached 0.99. Slope was meant to recognise vague queries, so it now
splits a class only where it is flat. There are also fewer classes to sample.

**A few flat searches set the first round for everybody.** This was the largest cause, and we found it only after landing the first two steps. A flat class may miss half as much as a common one, and needs several times the cells.
At the old line 6% of ordinary searches were flat after their first round, and a tenth or more on the hard data. They took all the second rounds, so the first round grew until it suited them. When we moved the line up by a fifth, in a
replay with 0.01 of fixed misses, the cost rose from 106 to 194, and its recall to 0.982. In a stand-in table of 300M rows the slopes were like those at 4M: a median of 0.095, with 4% under the old line and under 1% under the new.

The weighting by share saves nothing by itself, since the flat searches then take second rounds. We kept it because it removes the cliff, and because without it vague queries on the hard data fell to 0.953.
Our first version weighted a search by the class in which it *ended*, and did nothing: slopes rise as a search widens, so a flat search ends as an ordinary one.

**Routing opened too few regions.** We took the centroids of a real cluster with 5M rows in 122 regions, and the true neighbours of 6,000 queries. For a recall of 0.969:

| Centroids scanned for each cell | 35 | 50 | 70 | 140 | 70, opened in rings |
|---|---|---|---|---|---|
| Cells | 107 | 100 | 97 | 96 | 99 |

Going from 35 to 70 added about 10 µs to a route of 37, on a busy machine. At 300M rows, with regions made by halving, the table already scanned 61, and 96 added only 0.001 of recall for 5 to 35% more time.
So the breadth is now 60 at any size, and its formula is gone.

## On a cluster

These are of `tidewater up` on six cores of an EPYC virtual machine, with 4M rows and 4,000 queries a second. Each run started from a copy of the same loaded cluster, and had 25 s of warm-up and a window of 30 s. The builds
alternated. They are 5f8a3f9, and the same with the changes to the router and the calibrator taken out. We did not time those two apart.

| | Before | After |
|---|---|---|
| Cells a search | 129, 127, 135 | 102, 97, 105 |
| Recall, ± 0.001 | 0.971, 0.969, 0.971 | 0.962, 0.960, 0.963 |
| CPU a query on query nodes, µs | 368, 354, 365 | 316, 306, 264 |
| On gateways | 391, 382, 394 | 374, 367, 307 |
| In all roles | 939, 909, 931 | 872, 848, 721 |

So cells fell by 22% and CPU by 7%. In the third run every cost was lower, so the host was probably quieter. We have not measured a large cluster.
Two earlier runs, of 7623a4e's changes on an older main, probed 114 cells and **failed**: gateways refused calls as overloaded while four of the six cores were busy. We had no run of that main without the changes, and did not find the cause.

With `--workload marketplace`, the lowest recall of any kind was 0.968 on 1M synthetic rows and 0.980 on 500,000 WordLlama embeddings. The lowest in a first hundred was 0.984 and 0.983. Vague queries had 0.977, and keywords 0.985.
We did not repeat MiniLM.

## What did not pay

| Option | Result |
|---|---|
| Order cells by a fitted score, with their radius, population and distance from the nearest centroids | 71.8 cells for 0.96, against 72.1 by distance and rank alone |
| Lend the misses that easy classes leave to the hard ones | A cost of 103, against 94 for merging the classes. On top of that it saved 3%, and vague queries on the hard data fell to 0.954 |
| A steeper taper of the first round, with a power of 12 | 3 to 6% cheaper on synthetic data and 11% dearer on WordLlama. The real router showed no gain |
| Learn the first round by regression on four routing distances | 3% dearer on the standard data, 16% cheaper on the hard, 15% dearer on WordLlama |
| Count only the second rounds that a slightly larger first would have saved | Within 4% either way. With the flat line raised it cost 162 in place of 194, but moving the line did far better |
| Find a new row's cell exactly | 97% of tags were already the nearest cell, and recall did not change |
| Send a predicted distance ceiling | A ceiling that holds for 99% of searches is 1.18 times the prediction. At 1.15 and 1.25 times the true distance, three nodes reranked 382 and 475 rows in place of 569, and one node 258 and 278 in place of 279. The searches that ask again would take back much of that |

We did not build resumable routing. Second rounds spend about 2% of the CPU on routing. To save part of that, every search would hold its routing scratch memory while it waits for the nodes, and the next would start on cold memory.

## What was deleted

The rounds of a search had a k-way merge and a sort of their own, and now share the final merge's step. Two sets of cells became one map. The sampler's two queues and idle flag became one queue.
We did not time these.

## What is left

- A search that could stop at exactly the right cell, with free rounds, would cost 81 where the same settings cost 92. A query node that applied the rule itself might get part of that.
- Text embeddings still get 0.985, because most of their searches are flat and we cannot tell keywords from listings.
- The line at 1/20 is still a step. Data whose slopes straddle it pays in second rounds.
