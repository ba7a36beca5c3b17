# Cheaper routing and tagging

## The problem

Finding a vector's nearest cell is the first step of a route, and all of tagging a row. Seals and compactions do it too. Together those took 71 µs a query in a cluster of 1.5M × 128, and the rest of routing 27.
The search built a lookup table for each of the 17 or more regions that it opened, and scanned every sign of a wide centroid.

## What changed

These are from `searchbench`, with the variants [taking turns at every query](fewer-reranks.md#how-we-measured). Each had its own table, so caches were colder than for one. A cell gives the µs to tag a row, and to route a query. Recall was within 0.0002 throughout.

| Variant | Usual, 4M × 128 | Usual, 700,000 × 768 | Text, 700,000 × 768 |
|---|---|---|---|
| Before | 9.3, 35 | 22.0, 41 | 24.5, 79 |
| One table for all regions | 8.4, 32 | 19.0, 38 | 21.6, 76 |
| Half of the signs, from 512 dimensions | | 16.8, 39 | 17.8, 93 |
| **Both** | 8.4, 32 | 14.7, 38 | 16.2, 90 |

A region whose middle is far from zero, compared with its spread, keeps a table of its own.

Half of the signs made a route of text dearer, since more centroids had bounds just inside its limit. Those are seldom inside it themselves, and are then its least useful cells. So a route no longer scores the bounds in the last part of its range.
In another run, each cell gives the µs of the whole search, and its recall.

| Part left out | Usual, 128 | Usual, 768 | Text, 768 |
|---|---|---|---|
| None | 132, 0.9624 | 161, 0.9710 | 416, 0.9655 |
| **A tenth** | 126, 0.9613 | 155, 0.9701 | 397, 0.9654 |
| A fifth | 122, 0.9569 | 151, 0.9684 | 376, 0.9648 |

## Compaction's search for strays

Most rows lie near the edge of their cell's neighbourhood, so eviction looked most of them up in the whole table. It now does that only if the neighbourhood has not already shown the row to be misplaced, and scores only the centroids that may be
nearer than the row's own. We did not time this by itself. We considered looking up only rows that are unusually far from their centroid. But one row of a burst can lie at an ordinary distance from an old centroid, and it would then be lost.

## Not built

- **Routing as a matrix product.** All 15,673 centroids of 4M rows take 31,000 VNNI instructions for each vector, which we estimate at 5 µs, and selecting from those scores about 2 more. That is what tagging costs now, and it grows with the collection.
  A route would still need its exact scores, its order and its lineages. On leading axes alone it would be cheaper, and [unsafe](../bugs/bug-299-principal-axes-lose-recall.md).
- **Scanning 35 centroids for each cell, not 60.** It saved 4% for 0.001 of recall on fresh regions, but a cluster's regions [need the breadth](fewer-cells.md).
