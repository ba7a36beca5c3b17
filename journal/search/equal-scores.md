# One order for rows with equal scores

## The problem

A page is the end of a search for `offset + limit` rows. Pages agree only if the result for one limit is a prefix of the result for a larger one.
With 200 sealed listings that shared a photograph, ten pages of 20 showed 139 of them ([bug 280](../bugs/bug-280-pages-of-equal-scores.md)).
The gateway's merge has always ordered hits by distance and then by key, and growing rows were right. The order was lost in seven other places.

| Where | What happened to a tie | Now |
|---|---|---|
| The searcher's cut at k, and its cap of 16,384 ties | It knew no keys, and kept whichever came first | It keeps the k lowest keys of each vector, and orders a tie at either cut by key |
| Its limit, and a ceiling from the gateway | The tests were strict, so a row at exactly the limit was dropped | The limit is the next float above the kth distance |
| The short code's bound, 2.2 standard errors below its estimate | About one query in 70 gets a bound above the true distance. Copies in one cell share it, so all but the first few were pruned | The limit stays above the bound of every row that it rests on |
| Scores from codes | Copies in two cells, or a sealed and a growing one, differed by up to 1%. Whether a row was rescored from disk depended on k | Hits with one fingerprint all get the most accurate of their distances, before every cut |
| The ceiling for other nodes, and the bound for growing rows | They came from an estimate, which may lie below a copy's exact distance | A hit carries its error, and a cut-off allows for it |
| Routing | Copies that fill many cells were sought only in the regions that the route opened | A search that has found copies probes the rest of their cells in one more round |
| Different vectors at one distance | They were rescored only when they lay at the cut | Rows that lie closer together than chance explains are rescored anywhere in the result |

## How to know that two hits have one vector

| Option | Cost | Why not |
|---|---|---|
| Score every result from its vector | 13 disk reads on each node visited, against 0.12 | About 500,000 reads a second at the brief's rate (estimated). Nodes that keep only refinements would go to the object store |
| Ask again precisely when two hits lie within their errors | Nothing in memory | The errors span about half of the mean gap between neighbours (estimated), so most searches would ask twice |
| Decode the codes, and compare them along a few more directions | Nothing in memory | It ties the merge to the layout of the codes, which is being changed |
| The SHA-256 digest that refinements already hold | 16 bytes a row, and a slow hash at every load | 8% more memory |
| **A 32-bit fingerprint beside each sealed key** | 4 bytes a row, or 2% at 128 dimensions | Chosen |

Only the last was built. A fingerprint is no proof, so a distance moves only within the errors of the two hits. A collision, by chance or by design, therefore cannot
give a row a wrong score. The first idea was to ask again precisely when fingerprints matched. Sharing the best distance is simpler, costs no round trip, and also works
on nodes without the vectors, and between processors that round differently.

## Many copies

The lowest keys among 200,000 copies can be anywhere, so a right answer seemed to need a look at each. That would have made a search for the copied vector itself,
which used to stop at the first few, as slow as one near it. But compaction gives such copies cells of their own. A region notes which cells have one fingerprint, and their lowest keys.
A search opens those cells in the order of their lowest keys, and stops when none can have a lower one.

One node had 50,000 ordinary rows of 128 dimensions and 200,000 copies, on four cores of a busy machine. Each build ran once, over REST.

| Search | ef1d3e8 | Now |
|---|--:|--:|
| The copied vector, median of 30 | 1.5 ms | 1.4 ms |
| Near it, median of 30 | 76 ms | 1.8 ms |
| Near it, p99 at 50 a second | 13,600 ms | 9 ms |

Copies that compaction has not yet separated from other rows, and those that a filter reaches through a scalar index, are still each reranked from memory. At most k of them are read from disk, where up to 16,384 were.

## The cost to an ordinary search

`BenchmarkRead` in `role/query/sealed` searches 40 cells of 100,000 rows of 128 dimensions for 13 rows. Disk reads rose from 0.123 a search to 0.165, and from 3.17 to 3.31 for 114 rows.
It still allocates nothing. In a profile, finding copies took 3.2% of the node's time, or about 1.1 µs. Three alternated runs took 26, 37 and 29 µs before, and 35, 39 and 35 after,
on a core that a cluster was sharing. Each hit is 8 bytes longer on the wire.

## `page_retain_order`

Milvus documents that pages do not overlap when this is set, and we accepted and ignored it. Refusing it would break programs that set it. An approximate search cannot promise it, because a later page
probes more cells and may find a row that belonged on an earlier one. So it now makes the search exact.

## What is left

- Plain `offset` pages of rows with different scores still repeat a row for 18 shoppers in 100, over five pages of 20 (22 before). That is lost recall, not ties.
- A copy in a cell that the search does not probe, or whose short code loses to another cell's limit, is missed as any row may be.
- Different vectors tie only when both are scored exactly. A node that keeps only refinements orders them by those, with scores that differ in their last digits.

## As built at cluster version 38

[The design page](../../docs/design/reads.md) has the outline. These are its details and special cases.

### The order of rows

Hits are ordered by distance, and then by key, at every cut on both sides. The distance of a sealed row is an estimate whose error depends on its cell. So each hit carries
that error and a fingerprint of its vector, and every merge [gives copies of a vector one distance](../../internal/data/read/copies.go) before it cuts.
