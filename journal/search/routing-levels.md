# Routing among 86,000 regions

## The problem

Four billion rows make 16 million cells in 86,000 regions. The [routing table](routing-table.md) scored the centroid of every region for each query and each new row. At 768 dimensions
and four bits that is 34 MB to read, 85,000 times a second. Each new view also encoded all of those centroids again, and a compaction compared each of its cells with every one of them.

We knew the first from arithmetic. No test showed any of it, because the largest table that we had built had 7,000 regions of 128 dimensions, whose centroids weigh half a megabyte.

## How we measured

[BenchmarkHugeTable](../../internal/index/ivf/huge_test.go) builds 15,996,000 cells in 86,346 regions with the production code. Its centroids are rows of the synthetic catalogue, and its regions come from one k-means.
Real centroids are means of rows, and real regions come from splits, which makes them [worse](routing-table.md#a-table-that-fits-in-no-cache). There are no rows, so it cannot measure recall. It reports the share of the 100 nearest
cells that a route of about 800 includes, and how often a tag is the nearest cell. The reference for both is a search for 20,000 cells that scores every region.

## Two designs

**A second table.** Region centroids are clustered into groups of about 128. A group is encoded exactly as a region is, with its regions as the cells, so the same code scans their signs and reranks the best.

**A graph.** Each region has up to 48 edges to pruned near neighbours, and a beam search scores them from one byte for each dimension. The prototype is in 7388aea, and a79090e removed it. It could not be updated.

These times are for finding regions only, on a busy shared machine. A tag opens 14 regions, and a query up to about 400. Accuracy is the share found of the nearer half of those.

| | 14 regions | Accuracy | 400 regions | Accuracy |
|---|---|---|---|---|
| Score every region | 880 µs | 1.000 | 860 µs | 1.000 |
| Second table | 62 | 0.991 | 212 | 0.999 |
| Graph, with a beam of 14 or 400 | 65 | 0.941 | 820 | 0.999 |
| Graph, with a beam of 34 or 420 | 109 | 0.989 | 921 | 0.999 |
| Graph, with a beam of 64 or 450 | 188 | 0.997 | 910 | 0.999 |

The graph reads 768 bytes from a random place for each candidate, where the table reads 100 in sequence. A graph on signs might close part of that gap, and we did not try one. It would still need repair under churn, and
copying so that older views keep theirs. We kept the [second table](../../internal/index/ivf/levels.go).

## The result

This is one core of an otherwise idle virtual machine, without huge pages.

| 16M cells of 768 dimensions | Every region | Second table |
|---|---|---|
| Tag a row | 1,495 µs | 130 µs |
| Tags that are the nearest cell | 0.668 | 0.667 |
| Route a query | 2,893 µs | 1,739 µs |
| Cells probed, and the share of the nearest 100 among them | 797, 0.9508 | 797, 0.9508 |
| A gateway's table for a view that replaces 4 regions | 438 ms | 27 ms |

The last row is [BenchmarkNextView](../../internal/storage/cellmap/atlas_test.go), before and after the change. Two runs on the shared machine gave 91 and 110 µs for a tag, and 1,200 and 1,455 µs for a route. With huge pages and nearly the same settings it gave 99 to 131 µs, and about 1,200.
The table takes 14.4 GB. Encoding it took 59 s of CPU, which a gateway spreads over 32 readers, and grouping it took 2.9 s on one core.

The table scans 13 × √regions × ∛n centroids for the n nearest regions. We tuned that on the shared machine, with huge pages, where times vary by a fifth from run to run:

| Regions in a group, factor | Tag | Route | Share of the nearest cells |
|---|---|---|---|
| No groups | 869 to 924 µs | 1,652 to 1,728 µs | 0.9508 |
| 32, 10 | 173 | 1,245 | 0.9508 |
| 64, 5 | 91 | 1,042 | 0.9439 |
| 64, 10 | 114 | 1,184 | 0.9501 |
| 64, 20 | 219 | 1,596 | 0.9511 |
| 128, 10 | 80 | 957 | 0.9494 |
| 128, 14 | 99 | 1,233 | 0.9508 |
| 256, 14 | 80 | 1,019 | 0.9505 |

Groups of 256 may be a little quicker, but each change then encodes twice as much.

## It does not help 300 million narrow rows

We expected signs to beat the four-bit scan at 7,000 regions too, and meant to delete that scan. That was wrong. On [routebench](../../test/routebench/main.go), with groups of 64:

| 7,000 regions of 128 dimensions | Tag | Route | Recall |
|---|---|---|---|
| Every region | 15.8 µs | 95 µs | 0.9698 |
| Second table, factor 10 | 16.0 | 111 | 0.9700 |
| Second table, factor 5 | 13.6 | 94 | 0.9690 |

A query there wants so many of the regions that it opens every group. The two designs drew level at 2,500 regions of 768 dimensions. Tags were a quarter quicker at 7,000 of those, and 40% quicker at 20,000 of 128 dimensions, while routes took about the same time.
So a table is grouped only when its region centroids pass 2 MB, and smaller ones give the answers that they gave before. In six pairs of runs at 7,000 regions a route took 91 to 104 µs before the change and 85 to 101 after it.
Three earlier pairs had been slower after it, by 1 to 12%.

## From one view to the next

The [cache](../../internal/storage/cellmap/cache.go) walks the last table's regions beside the new view's. A new region joins the nearest group, and only groups that gain or lose a region are encoded again. A group is split at 256 regions and dissolved
under 32. Two gateways may therefore group the same regions differently. A row's tag is still found, since a query scans about three times as many centroids as a tag does.

This let us delete the lookup of every file at each view, the map of regions, and compaction's comparison of each cell with every region, which now asks the table for the nearest 16.

## What is left

- A view still costs a gateway several passes over lists of all regions. They and the groups that changed make up the 27 ms above. The gateway's list of owners is one more pass, which we did not time.
- Routing a query is now mostly the scan of cells in the regions that it opens.
- Only two tags in three are the nearest cell at this size, with groups or without, against four in five at 1,000 regions. The cell chosen is 4% farther on average, in squared distance. We have not measured what that costs in recall.
- A unit test replaces every region and checks that routes stay accurate, but only among 3,000. We have not measured how groups age at full size.
- A starting gateway reads the centroids as float32, which is 49 GB. We did not time that.
