# Bug 455: A rare kind of search misses the recall

State: fixed

Found by: an independent reading of the project's records (K14).

## How it showed, and its cause

Recall has almost no margin. One rare kind averaged 0.952, with 44 of 100 seeds under 0.95 (worst 0.916). Means of eight rows had 0.945. A fifth of usual searches averaged 0.933.

## Fix

In the case's data, 3,000 products have eight look-alike listings each, and one search in twenty has no look-alikes. A trace showed that four fifths of those searches ended in the common class, where they missed 0.047 against its 0.012.
The gateway's [means of three queries](bug-324-recall-of-blended-queries.md) did not stand for them: they lie near the origin, probed nearly every cell, and missed 0.003.

So a kind now also checks *strangers*: sums of nine queries with weights of ±1/3, which keep the traffic's mean and covariance. It is as cautious as the worse sort of blend needs.
Our first strangers were made of three queries, with weights of 2/3, 2/3 and -1/3. They changed nothing, because they were near enough to two of those to find their look-alikes.

Each figure is one run of 20,000 searches on a real cluster, with a common class's budget at 60%. The seeds are the case's and fresh ones.

| Blends | Recall of the rare searches | Mean cells of all searches |
|---|---|---|
| Means only | 0.950, 0.954, 0.952 | 66, 70, 76 |
| And strangers of three | 0.953, 0.953, 0.958 | 74, 67, 86 |
| **And strangers of nine** | 0.977, 0.963, 0.970, 0.969 | 98, 85, 92, 88 |

That is about 28% more cells on such data. The two sorts take turns, so there are no more blends in a steady state. [Bug 332](bug-332-recall-of-broad-categories.md) adds a further margin.

The simulated sort of [bug 305](bug-305-recall-of-a-rare-kind-of-vector.md) was run again on a hundred fresh seeds, with the final budget. As a half, a quarter, a tenth and a hundredth of the traffic it averaged 0.973, 0.969, 0.977 and 0.977.
One of those 400 runs of 500 searches was under 0.95, at 0.942. The promise is of the average, and a short run can still miss it.

## Tests

`test_K14_recall_of_rare_searches_that_have_no_look_alikes`. Also `TestStrangersAloneMakeAPoolCautious`.
