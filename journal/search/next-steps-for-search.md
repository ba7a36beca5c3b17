# Second cells, batched routing and cheaper samples: measured, not built (superseded in part by [cheaper samples](cheaper-samples.md) and [cheaper routing](cheaper-routing.md))

These follow [the principal axes](principal-axes.md). The shares are of all processor time, in one profile, with those axes, of 1.5M × 128 at 3,000 queries a second with deletes equal to inserts, which cost 760 µs a query.

| Stage | Share |
|---|---|
| Sealed search; of that, the scan kernel and reranks | 17.1%; 5.9% and 2.7% |
| Routing, without [the merge](cost-of-lineages.md) that has since been replaced | 5.4% |
| Tagging new rows | 2.7% |
| Growing rows | 2.1% |
| Recall samples, partly within the first line | 2.3% |

## Making the axes safe

See [bug 299](../bugs/bug-299-principal-axes-lose-recall.md#what-would-make-them-safe). Any routing on leading axes, below, has the same weakness.

## Second cells

This is an offline count of the probes for a recall of 0.95, in exact order of centroids, on `searchbench`'s cells and 600 queries. A row's second cell is chosen by SOAR's loss with a weight of 1.
"Half" gives one only to the half of the rows with the lowest loss, relative to their residuals. The figure in brackets is the rows scanned, relative to one cell a row.

| Data | One cell | Any region: all; half | The row's own region: all; half | Best second cell is in the own region |
|---|---|---|---|---|
| Usual, 5M × 128 | 83 | 34 (0.82); 42 (0.76) | 54 (1.30); 58 (1.05) | 34% |
| Text, 1M × 768 | 145 | 55 (0.76); 77 (0.80) | 81 (1.12); 96 (0.99) | 31% |
| MiniLM, 175,000 × 384 | 93 | 27 (0.58); 37 (0.60) | 40 (0.86); 54 (0.87) | 38% |

**Within a region, second cells are safe, and save a third of the cells but no bytes.** The entry would be a short code and the position of the row's one record, as in `rabitq.Lists`, which is 12 to 20 bytes a row on average.
Deletes, counts, exact search and erasure go by that record, and need no change. A search must drop a row that it has found twice before `thinCopies`, which would count two copies.
Compaction should choose the cell and store it, since choosing at every load would cost about what it saves. We estimate a gain of 15 to 20% of the search and its routing.

**Across regions they save half the cells and a quarter of the bytes,** but a row then has two records, perhaps on two nodes. The second would have to be marked, so that counts, scans and exact search skip it, and each delta would
have to list the row for both regions. Memory would rise by half, beyond the quarter that is allowed. So the first kind is the one to consider.
We did not build it. A later profile put all the costs for each cell at about 100 µs a query, so it would save at most 30 of 1,870, less its further reranks. Rows that arrive between compactions would have no second cell, and the base file would need a new format.

## Routing as a matrix product

Ranking the centroids on their own leading axes alone costs few probes, by the same count:

| Data | All dimensions | 32 axes | 64 | 128 |
|---|---|---|---|---|
| Usual, 5M × 128 | 83 | 91 | 84 | |
| Text, 1M × 768 | 145 | | 159 | 146 |
| MiniLM | 93 | | 111 | 97 |

At 5M rows that is 0.6 to 1.3 MB of int8 for each pass, where today's routing reads about 0.2 MB. So it loses for one query, and wins only when about eight share a pass. No caller has such batches yet, apart from tagging.
It should only choose which centroids `searchState.score` reranks, so that ties and lineages keep their exact scores. `Route` and `Assign` must choose alike, or a row is not found by its own vector.
Gateways would hold different axes, and a new market may lie outside them, so the nearest cell should still be found as it is now.

## Cheaper recall samples

A sample searches every cell, so its cost grows with the collection. Most samples could search eight times the cells of the answer, with every eighth one searching all, and all of them doing so whenever the two have lately disagreed.
That would keep the metric's view of rows that routing cannot reach, at about a sixth of the cost. It would also allow more samples: young classes deliver 0.967 to 0.975, which by our estimate takes a third more cells than 0.96 does.

## Compaction's search for strays

During a bulk load, `Neighbourhood.Distance` took 12% of all processor time, most of it in its fallback to the whole table. In the steady state it took 1%.
