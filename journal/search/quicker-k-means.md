# Why a cluster's cells are worse than fresh ones, and a k-means that converges sooner

## The problem

A real cluster loaded 10M × 128, and had two minutes of churn. For a recall of 0.977 its cells needed about 210 probes and 70,000 rows, where `searchbench`'s needed 176 and 45,000.
We changed a copy of its regions step by step, and counted what holds 97.8% of the neighbours of 1,500 queries. The counts are good to about 4%.

| State | Cells | Rows |
|---|--:|--:|
| As the cluster left them: a third of the rows added since compaction, and 326 in a cell | 186 | 61,800 |
| Without lineages | 186 | 61,400 |
| That, with exact routing | 172 | 56,800 |
| The usual routing, and every row in its nearest cell, which moves 14% | 171 | 56,300 |
| One more step of Lloyd's algorithm over all regions | 158 | 52,200 |
| Two steps | 152 | 50,300 |

We had hoped for one fault. There are three causes of about 8% each: routing, rows that a neighbour's compaction has left behind, and k-means that has not converged.
Wider routing costs what it saves: scoring the marginal cells, bounds of 1.5 standard errors, and 100 centroids for each cell each took 3 to 4 µs, to save 2 to 4 cells.

## The change, which is not in use

The commit "ivf: over-relax k-means" has it, and a later one took it out. It redraws every test's regions, and three of the planner's tests then miss their set-up. It is worth restoring once those stand on any layout.

Centroids move 1.8 times the way to their means, and a cluster that must split is halved across its principal direction, where it had been a random one.
A throwaway model grew 1M rows by repeated doubling and compaction. Its cost combines the cells and rows at equal recall, over 20,000 queries.

| Variant | Cost |
|---|--:|
| Before, with six rounds | 102.8 |
| Over-relaxation alone | 98.4 |
| Principal directions alone | 99.3 |
| Both, but for the last round | 97.2 |
| **Both, in every round** | 98.5 |
| The fourth line with a factor of 2.1; with 4, 5 and 20 rounds | 97.9; 99.4, 97.3, 96.6 |
| The fourth line, with cells held closer to one size | 99.6 |

Longer steps might have left more rows behind in other regions, so we also ran `BenchmarkChurn` with `-rows 700000 -shrink 2 -churn 1 -effort 90` and 6,000 queries, once for each. The rows scanned were within 1.2%.

| | Before | After |
|---|--:|--:|
| Recall after the load and a rest | 0.969 | 0.972 |
| In three stages of churn, with drift | 0.962, 0.956, 0.951 | 0.963, 0.955, 0.952 |
| Rows evicted for each inserted | 0.19, 0.15, 0.44 | 0.18, 0.16, 0.40 |

So it saves 4 to 7% of the cells after growth, and nothing measurable under fast drift. There the cells are worse because they are stale: drawn afresh, they give 0.962 from a quarter fewer rows.
