# Long rows under IP: measured, and not yet cured

## The problem

Under IP a row that is much longer than the rest beats a query's neighbours from far away. Since [bug 43](../bugs/bug-043-long-rows.md), a search scores the long rows of each region that it visits.
It finds those of other regions only by widening, and calibration decides how far. So the recall rests on statistics, and the known issues say that it can be missed at a limit of 1 or a target of 0.99.

## What was tried

The cure that was proposed seals long rows into one region that every search probes. A prototype of a few lines bounds what that can gain: the first round also asks every other region for one cell, and so for its long rows.
Each figure is for the first hundred queries of a kind, on unit rows of which a few were lengthened.

On a cluster with 300,000 rows of 64 dimensions, one in 5,000 twice as long, over three seeds:

| Limit and target | Today | Every region asked |
|---|---|---|
| 1, 0.95 | 1.000 | 1.000 |
| 10, 0.95 | 0.994 to 0.997 | 0.995 to 1.000 |
| 10, 0.975 | 0.993 to 0.997 | 0.994 to 0.997 |
| 10, 0.99 | 0.999 to 1.000 | 1.000 |

We expected that to show the miss, and it did not. So the reader's test was run with 48,000 rows of 32 dimensions in 192 small regions, about 1,500 cells in all, once each.
A cell has the recall, and the cells that the calibrator then asks for. The prototype's one cell in each other region comes on top.

| Long rows | Length | 1, 0.95: today | Every region | 10, 0.99: today | Every region |
|---|---|---|---|---|---|
| 1 | 2 | 0.990, 697 | 0.990, 698 | 1.000, 457 | 1.000, 471 |
| 1 | 5 | 0.960, 1,552 | 1.000, 448 | 0.991, 1,097 | 0.999, 826 |
| 4 | 1.5 | 1.000, 247 | 1.000, 204 | 1.000, 483 | 1.000, 471 |
| 4 | 2 | 0.970, 1,082 | 0.990, 538 | 0.994, 655 | 0.999, 570 |
| 4 | 5 | 0.960, 1,566 | 1.000, 1,304 | **0.989**, 1,537 | 1.000, 1,418 |
| 24 | 1.25 | 1.000, 250 | 1.000, 248 | 0.999, 560 | 1.000, 492 |
| 24 | 1.5 | 0.980, 1,353 | 1.000, 412 | 0.995, 917 | 0.999, 639 |
| 24 | 2 | 0.980, 1,434 | 1.000, 982 | 0.994, 1,265 | 1.000, 1,134 |

At a limit of 10 and 0.95, today's recall was 0.975 or more. So one of 24 kinds missed its target, by 0.001. The margin is thin, and is bought by probing up to every cell.
Seeing all long rows restores the margin, and saves up to 71% of the cells. Long rows that arrive after calibration were not measured.

## Why it is not built

- Asking every region sends each search under IP to every query node, long rows or not. At thousands of regions that costs more than the search.
- Asking only the regions that can win needs each one's greatest length in the view. A seal and a compaction must both keep it current, which changes the view's format and the handoff.
- One region of long rows needs a threshold that holds as the lengths drift, and a limit on its size where they vary widely. Rows would be placed by something other than their nearest cell, which tagging, compaction and the growing side all assume.

The second looks best. It moves no row, and a region can be left out exactly when the query's length times that greatest length is below the worst score kept.
Until then, normalise the vectors, or use COSINE, if their lengths carry no meaning.
