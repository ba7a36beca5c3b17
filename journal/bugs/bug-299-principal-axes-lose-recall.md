# Bug 299: short codes on principal axes lose neighbours that match off those axes

State: fixed

Found by: an independent review, within minutes of commit 01d786c. It was never released.

## How it showed

The review searched 30,000 rows of fifteen shapes with seven kinds of query, and counted only what the codes lost within the probed cells. These are at 128 dimensions, for ten rows.

| Rows | Query | L2 | Cosine | IP |
|---|---|---|---|---|
| The variance of coordinate j is 1/j | In the half of least variance | 0.89 | 0.79 | 0.64 |
| Of rank 16; a tenth also have one rare attribute | Like those rows | 0.95 | 0.88 | 0.88 |

In all, 61 of its 1,260 cases fell below 0.965, and the worst had 0.39. On a cluster of 100,000 rows, the rare attributes gave 0.86 to 0.90 under cosine and 0.89 to 0.93 under L2, by hundreds of queries.

## Cause

The code leaves out the weak axes, and takes the angle on the others for the whole angle. That is right on average, but not for a neighbour that owes its place to the weak axes.
Plain signs have no such case, because a random rotation comes first. More cells cannot cure the loss, and the search that samples recall reads the same codes, so it can share the loss.

## Fix

Query nodes no longer train axes. We considered allowing for the worst that the weak axes could add. By calculation, on the benchmark's rows that doubles the bound, and would rerank more than plain signs do.
Widening the bound only for unusual queries would not help where every row has some rare attribute, as sparse features and rare words do.

The same 1,260 cases now average 0.9975, against 0.9974 before any of this work, and none has lost more than 0.004. The cluster gives 0.957 to 0.978 under cosine, and 0.967 to 0.978 under L2.

## What would make them safe

The loss must be measured, as that of the cells is. The sampled reference search would have to avoid trained codes, say by reranking every row of the nearer cells. Misses inside probed cells would then
widen the bounds for that class of search, or send the collection back to plain signs. A query with unusually much of its length off the axes should get a wide bound at once.

## Tests

`TestRecallHoldsForNeighboursThatMatchOffThePrincipalAxes`, in internal/role/query/sealed.

## Cost

What the axes [gained](../search/principal-axes.md#what-each-change-gained).
