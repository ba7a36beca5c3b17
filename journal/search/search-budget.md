# What searching costs in a cluster, after the changes to samples, lineages, reranks and routing

The aim was to divide the cost of searching by 2.5. **It fell by a factor of 1.4 at 128 dimensions, so the aim is missed.**

## The measurement

Each run started from a copy of one aged cluster of 1.5M × 128, on three cores of a busy machine, at 1,350 queries a second with deletes equal to inserts. The window was 30 s, and the builds took turns.
The cores were nearly saturated, and both builds missed the limits on latency. The later build also had other changes of the same half hour, outside these stages, and lacked the change for [text](effort-on-text.md).
The stages are µs a query, from `perf`.

| Stage | Before | After |
|---|---|---|
| [Recall samples](cheaper-samples.md) | 88, 80, 101 | 25, 28, 21 |
| Tagging | 25, 24, 23 | 23, 25, 21 |
| [Routing](cheaper-routing.md) | 43, 44, 44 | 40, 45, 42 |
| [Lineages](cost-of-lineages.md) | 32, 29, 30 | 17, 19, 16 |
| Set-up for each cell | 85, 90, 78 | 66, 71, 65 |
| Scan kernel | 82, 86, 80 | 65, 76, 59 |
| [Reranks](fewer-reranks.md), and settling the result | 79, 80, 77 | 67, 67, 64 |
| **Those together** | **436, 432, 433** | **303, 331, 288** |
| All roles | 1,840, 1,824, 1,878 | 1,690, 1,847, 1,743 |
| Cells a search, as the mean of two gateways | 147, 187, 126 | 111, 106, 104 |
| Recall of about 1,000 queries | 0.972, 0.965, 0.963 | 0.967, 0.967, 0.963 |

The gain in tagging and routing that `searchbench` showed at 128 dimensions is lost in the noise here. Growing rows stayed at about 39 µs, and compaction's search for strays went from about 36 to 31.

On 500,000 WordLlama embeddings, with the change for text, query nodes went from 1,731 µs to 1,508, and recall from 0.986 to 0.979. That is one run of each, over the gateways' first 22,000 searches.
No cluster was compared at 768 dimensions.

## What is left

No stage is above a quarter of the search. The scan reads about 620 KB at 9 GB/s, which is near what this machine gives for pieces of that size. So only fewer bytes or fewer cells can give another large factor.
[Principal axes](principal-axes.md) would give the first, but are unsafe. [Second cells in other regions](next-steps-for-search.md#second-cells) would halve the cells, and for a quarter of the rows they would just fit the limit on memory.
They need a row to lie in two regions, which deltas, counts and erasure would all have to know.
