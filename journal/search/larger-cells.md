# Larger cells, to keep the routing table under 4 GB

## The problem

Every gateway and index node holds a collection's routing table. At 4 billion × 768 its 16M cells took 14.4 GB, of which 12.3 were a byte for each dimension of each centroid. The aim was 4 GB.

## Options

| Option | Size | Why not |
|---|---|---|
| Two bits for each dimension | 4.3 GB, by arithmetic | A centroid's distance would err by about 4%, where on text the distance grows by only about 6% as the rank is multiplied by e. Compaction also decides from these codes which rows to evict. Not built |
| Map the bytes from a local file | 2 GB of heap | A route reads about a thousand of them at random, so the file would have to stay in memory. Not built |
| **Fewer, larger cells** | 3.7 GB | |

These are from `searchbench`, in one run of each on a busy machine, so the counts are better evidence than the times. Each line is the run nearest to its group's recall.

| Data | Rows a cell | Recall | Cells | Rows scanned | µs |
|---|--:|--:|--:|--:|--:|
| Text recipe, 1M × 768 | 256 | 0.969 | 290 | 75,000 | 523 |
| | 512 | 0.969 | 200 | 108,000 | 447 |
| | 1,024 | 0.970 | 136 | 147,000 | 621 |
| The benchmark's, 10M × 128 | 256 | 0.977 | 176 | 45,000 | 207 to 221 |
| | 512 | 0.978 | 131 | 66,000 | 201 to 291 |

Cells four times as large halve the cells probed, and double the rows scanned. We had hoped that 512 would be quicker everywhere, and it is not. But routing 16M cells costs 2 µs for each cell probed, which is more than scanning it does.
So at that size we estimate that the total stays about the same, and that work moves from the gateways to the query nodes, whose scan takes 2.2 times as long. Nothing of that size has been searched.

## The rule

The planner makes cells of 256 rows until the collection's centroids would take 2.6 GB, which is at 770M rows of 768 dimensions or 3.5 billion of 128. From there the size of a new cell grows with the collection, to 1,320 rows at 4 billion × 768.
Regions take the new size as they are compacted, so no format changes.

`BenchmarkTableOfFourBillionWideRows` builds 1,000 such regions, with their middles and lineages, and scales their heap to 86,000: 3.66 GB. The table above the regions adds 0.07, by arithmetic.
