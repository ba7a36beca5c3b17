# Bug 305: a rare kind of query that differs only in its vector can miss its recall

State: fixed

Found by: [an independent review](../reviews/review-of-short-codes-and-the-budget.md). ef1d3e8 has it too. It breaks promise 12 (P36).

## How it shows

There are 100,000 rows of 128 dimensions, near a subspace of 16. A tenth also have a rare attribute: 3 is added to one of the other 112 coordinates. The 6,000 queries are drawn in the same way.
These are the recalls at k = 10 with default settings, from one run of each build on a real cluster.

| Metric | Build | The 600 queries with an attribute | All queries |
|---|---|--:|--:|
| COSINE | ef1d3e8 | 0.907 | 0.967 |
| COSINE | 78bd0ca | 0.888 | 0.961 |
| L2 | ef1d3e8 | 0.948 | 0.973 |
| L2 | 78bd0ca | 0.949 | 0.972 |

If every query has an attribute, each hundred averages 0.96 or more. If traffic turns wholly to such queries, the fix of [bug 196](bug-196-recall-after-a-class-becomes-harder.md) brings COSINE back to 0.95 within 300 searches.

## Cause

The lost neighbours lay in cells that were not probed. The codes were not at fault. The stopping rule's classes are bins of depth, a sixth of a Spread wide, which suits the benchmark's data, whose depths run from -0.33 to 0.
Here the usual searches lie between -0.19 and -0.11, and the rare ones between -0.10 and -0.01. So the rule could tell them apart, but both fell in one bin, and the many easy searches set its correction.

## Fix

Each kind remembers 256 of its recent first rounds. A search is an outlier if its depth or its Spread lies far above their median, measured in gaps between the median and the lower quartile. There are two fences,
at three gaps and at five, and the searches beyond each have their own classes. So the bins now follow the scale of the traffic.

These runs used the production reader and query nodes in one process, with 100,000 rows in 391 cells and 6,000 searches (40,000 for the rarest). Each figure is the recall of the rare kind, and in brackets that of its first hundred, from one run.

| The rare kind | Its share | Before | One fence | Two fences |
|---|---|---|---|---|
| An attribute of size 3, as above | 1/10 | 0.907 (0.904) | 0.970 (0.975) | 0.978 (0.978) |
| | 1/100 | 0.912 (0.915) | 0.960 (0.941) | 0.982 (0.980) |
| | 1/3 | 0.941 (0.962) | 0.956 (0.980) | 0.973 (0.984) |
| | 1/2 | 0.958 (0.951) | 0.972 (0.972) | 0.963 (0.970) |
| An attribute of size 2; of size 5 | 1/10 | 0.975; 0.959 | 0.985; 0.993 | 0.986; 0.992 |
| Rows and queries with 32 more dimensions; a distant cluster with 48 more | 1/10 | 0.987; 0.988 | 0.985; 0.988 | 0.987; 0.988 |
| Queries with noise off the rows' subspace | 1/10 | 0.989 | 0.989 | 0.989 |
| On the benchmark's rows: the mean of two queries; a noisy query | 1/10 | 0.978; 0.985 | 0.979; 0.984 | 0.979; 0.984 |

One fence was our first version. About 4% of the usual searches stray beyond it, and they outnumbered a kind with a share of 1%.

We did not try narrower fixed bins, because [splitting the usual searches](../search/fewer-cells.md) into easy and hard classes had cost an eighth more cells.
A harder kind whose depth and Spread both lie among the usual ones still shares their calibration: see [bug 324](bug-324-recall-of-blended-queries.md).

## Cost

On 1M of the benchmark's rows, the second half of 100,000 searches probed 57 cells before, 52 with one fence and 60 with two, in one run each. Those differences are about the calibrator's own noise.
There were 1,407 samples in place of 1,131, since the new classes need their own. On the small sets above, all searches together probed from 7% fewer cells to 22% more.

## Tests

`test_recall_of_a_rare_and_harder_kind_of_vector`, in test/regression/test_search.py, and `TestAHarderSortOfSearchInTheCommonBinHasItsRecall`, in internal/index/recall, which gives 0.70 to 0.91 without the fences.
That test takes the mean of eight seeds: one run of 500 searches varies by 0.007, and with a share of 1/4 the first seed that we tried gave 0.948 where the mean is 0.962.
Those eight seeds are lucky, though. A later check with a hundred others gave means of 0.952, 0.968 and 0.976 for shares of 1/4, 1/10 and 1/100. At 1/4, 44 of them were below 0.95, and the worst was 0.916. So that case meets its target with almost nothing to spare.
