# Bug 305: a rare kind of query that differs only in its vector can miss its recall

State: open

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

## Likely cause

The same index serves these queries well when they are alone, so the loss is in the effort that they are given. It is calibrated on the average of a class, and they seem to share one with the easy queries.
That was not traced.

## What would fix it

The stopping rule needs a sign that tells such a search from an easy one, or the calibration must aim at a low quantile of its samples instead of their mean. Either costs cells, and needs measuring on the main benchmark.

## Tests

`test_recall_of_a_rare_and_harder_kind_of_vector`, in test/regression/test_search.py.
