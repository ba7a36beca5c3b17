# Long rows under IP

## The problem

Under IP a row that is much longer than the rest beats a query's neighbours from far away. Since [bug 43](../bugs/bug-043-long-rows.md), a search scores the long rows of each region that it visits.
It found those of other regions only by widening, and calibration decided how far. So the recall rested on statistics, and could be missed ([bug 1340](../bugs/bug-1340-long-rows-in-other-regions.md)).

## A first prototype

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
Seeing all long rows restores the margin, and saves up to 71% of the cells. We had not tried long rows that arrive after calibration, and that is where the miss is.

## The options

- Asking every region sends each search under IP to every query node, long rows or not. At thousands of regions that costs more than the search.
- Asking only the regions that can win needs each one's greatest length in the view. A seal and a compaction must both keep it current, which changes the view's format and the handoff.
- One region of long rows needs a threshold that holds as the lengths drift, and a limit on its size where they vary widely. Rows would be placed by something other than their nearest cell, which tagging, compaction and the growing side all assume.

We built the second. It moves no row, and a region can be left out exactly when the query's length times that greatest length is below the worst score kept.

## The cure

- Index nodes measure each base file's median and greatest length, and each section of a delta. The planner keeps the greatest in the view, rounded up to steps of 3% so that few seals change it.
- When the stopping rule is satisfied, a search asks one more round of the regions that it has not visited, whose longest row is over 1.14 times their median, and could win.
  It names one cell of each, so no message changed. Unit rows never take that round. A near reference asks those regions too, so the metric sees their rows.
- A region whose lengths are unknown is always asked. Under IP it is compacted once version 37 is active.
- The growing side considers every row that is over 1.14 times the view's median. Until the view has lengths, it considers each shard's 128 longest, as before.

These are from the same 48,000 rows in 192 regions, once each. A gateway made 500 searches of the unit rows, and then the long rows appeared.
Each cell has the recall of the next hundred searches, and in brackets the metric.

| Long rows | Length | 1, 0.95: before | After | 10, 0.99: before | After |
|---|---|---|---|---|---|
| 1 | 5 | **0.760** (0.957) | 1.000 (0.997) | **0.965** (0.999) | 0.997 (1.000) |
| 4 | 2 | **0.900** (0.978) | 1.000 (0.997) | **0.983** (0.995) | 0.997 (1.000) |
| 4 | 5 | **0.850** (0.959) | 1.000 (0.997) | **0.969** (0.990) | 0.999 (1.000) |
| 24 | 1.5 | **0.940** (0.996) | 1.000 (0.996) | **0.978** (0.999) | 0.998 (1.000) |
| 24 | 2 | 0.950 (0.995) | 1.000 (0.997) | **0.972** (0.998) | 1.000 (1.000) |
| 500 | 3 | 0.980 (0.993) | 1.000 (0.997) | 1.000 (1.000) | 1.000 (1.000) |
| 3,000 | 1.3 | 0.980 (0.989) | 1.000 (0.997) | 0.997 (1.000) | 1.000 (1.000) |

With 12, 192 and 700 regions, twelve sets of rows, and three kinds of search, no kind missed its target after the change, early or late.

We expected thousands of long rows to be the hard case, since they overflow a region's list. They were never missed: the nearest cells then hold enough of them.
Reading the lists showed three other holes, which tests then confirmed. Updates of one long row fill a list with dead versions, one huge row raises the mean above the other long ones, and a batch overflows a shard's 128.

## The cost, and the limits

These are µs of processor time a search, in the reader and two query nodes, with the last round off and on in turn. There were 48 regions, and the machine was very busy, so they are rough.

| Rows | Off: µs; cells | On |
|---|---|---|
| Unit length | 608, 776, 802; 149 | 616, 671, 754; 149 |
| One in 2,000 twice as long | 1,251, 1,306, 1,402; 1,218 | 1,093, 1,208, 1,270; 273 |
| The benchmark's, whose lengths vary by nature | 1,103, 1,256, 1,300; 146 | 1,629, 1,934, 2,692; 112 |

**So rows whose lengths vary by nature cost half as much again, or more,** and a further round trip. We did not measure that on a cluster, where the limit below applies.

- The round asks at most 256 regions, or one for each cell probed. Without a limit, rows whose lengths vary by nature would send every search to every region. Beyond it the likeliest go first, by length and direction, and the calibrator must find the rest.
- A region's greatest length never falls until it is compacted, so a deleted long row still costs the round.
- A long row can still be hidden by 1,024 longer ones of its region that are dead, until the node repacks the region.
- A long hit still makes the stopping rule widen, though the last round would find the others. Leaving such hits out of its evidence might save most of those cells. We did not try it.
