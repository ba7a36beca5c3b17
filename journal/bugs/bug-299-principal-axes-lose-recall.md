# Bug 299: short codes on principal axes lose neighbours that match off those axes

State: fixed

Found by: an independent review, within minutes of commit 01d786c. It was never released.

## How it showed

The review searched 30,000 rows of fifteen shapes with seven kinds of query, and counted only what the codes lost within the probed cells. These are at 128 dimensions, for ten rows.

| Rows | Query | L2 | Cosine | IP |
|---|---|---|---|---|
| The variance of coordinate j is 1/j | In the half of least variance | 0.89 | 0.79 | 0.64 |
| Of rank 16; a tenth also have one rare attribute | Like those rows | 0.95 | 0.88 | 0.88 |

## Cause

The code leaves out the weak axes, and takes the angle on the others for the whole angle. That is right on average, but not for a neighbour that owes its place to the weak axes.
Plain signs have no such case, because a random rotation comes first. More cells cannot cure the loss, and the search that samples recall reads the same codes, so it can share the loss.

## Fix

Query nodes no longer train axes. We considered allowing for the worst that the weak axes could add. By calculation, on the benchmark's rows that doubles the bound, and would rerank more than plain signs do.
Widening the bound only for unusual queries would not help where every row has some rare attribute, as sparse features and rare words do.

## What would make them safe

The loss must be measured, as that of the cells is. The sampled reference search would have to avoid trained codes, say by reranking every row of the nearer cells. Misses inside probed cells would then
widen the bounds for that class of search, or send the collection back to plain signs. A query with unusually much of its length off the axes should get a wide bound at once.

## Tests

`TestRecallHoldsForNeighboursThatMatchOffThePrincipalAxes`, in internal/role/query/sealed.

## Cost

What the axes [gained](../search/principal-axes.md#what-each-change-gained).
