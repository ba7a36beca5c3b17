# Settling close calls after the merge

**A search of a large collection has its last row and the next scored again from disk, if their codes cannot tell them apart. In replays that saves 13% of the cells at the same recall, and [at 280M rows](query-node-roofline.md#on-the-machines) it saved about 5%.** One search in eight takes a further round trip.

## The problem

The scan [already runs near the speed of memory](query-node-roofline.md), so only fewer cells make it much cheaper. With 600 cells of 10M × 128, where the cells miss almost nothing, recall is still 0.991.
Half of that loss is the byte codes swapping the tenth row and the eleventh. The calibrator holds the sum of all misses near 0.02, so it buys that loss back with cells, and at 300M rows a search has 600 or more.

## Options

| Option | Verdict |
|---|---|
| [Each node settles its own close pairs](close-pairs.md) | Built earlier. A node does not know where the merged result is cut, so five nodes read 6.5 rows to cure half. Those reads must hit the page cache, which a full node has little of |
| A ninth bit for each dimension | Half the loss, for 16 bytes a row and a new format of images. By arithmetic; not built |
| Let a class miss more, since the codes' loss is the same for every category | About 9% of the cells, by arithmetic. It spends promise 12's margin, and among look-alikes the loss is not even. Not built |
| **The gateway asks again, after the merge** | It reads 0.26 rows a search. [It had been costed](cells-for-each-query.md#the-codes-loss-is-the-larger-lead) and left for the sake of the p99 |

The question is an ordinary search with a filter of one or two keys, sent to the nodes that found them. So no message changed, and old query nodes answer it.

## How close is close

This is one pass of 2,000 queries over 10M × 128, with 206 cells dealt to four nodes and a guessed ceiling. Every row within the gap was scored again. The product takes only the two at the cut.

| Gap, in its standard errors | Searches that ask again | Reads a search | Recall |
|--:|--:|--:|--:|
| None | 0 | 0 | 0.9799 |
| 0.5 | 6.6% | 0.14 | 0.9818 |
| 0.75 | 10% | 0.22 | 0.9828 |
| **1** | 13% | 0.29 | 0.9836 |
| 2 | 25% | 0.59 | 0.9845 |
| Every row | All | 10.8 | 0.9847 |

## What the calibrator makes of it

These are six replays of 600,000 searches by `recallbench`, on 4M of the benchmark's rows, with the codes' loss set to what it was and to what it is.

| The codes lose | The common queries' recall | Cells | Second rounds | The worst of 32 sorts |
|--:|--:|--:|--:|--:|
| 0.008 | 0.980 | 188 | 10% | 0.967 |
| 0.0043 | 0.981 | 163 | 8% | 0.964 |

The worst sort loses a little, since more of the misses are now the cells', and those fall unevenly. [The budgets](../bugs/bug-332-recall-of-broad-categories.md) were set in replays that lost 0.003, so they already allow for that.

## Costs and limits

- **The extra round trip** goes to one or two nodes, and is hedged like any other. A search that has had a second round or a backup's reply, or has taken 30 ms, does not take it. So a slow cluster loses some of the saving, and not its p99. If it fails, the search answers from its estimates.
- **It begins at an nprobe of 30 for each row asked for,** which is 300 for ten rows, or about 60M of the benchmark's. By arithmetic a close call costs as much as 80 cells, and at that nprobe saves about 200.
- Wide rows, limits up to 5 and targets from 0.98 are scored from disk already, and gain nothing. Filtered searches are left out, because we have not measured them.
