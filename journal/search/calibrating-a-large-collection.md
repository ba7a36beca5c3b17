# Calibrating a collection of a million cells

At 270M rows, two minutes after its gateways started, a cluster probed 605 to 851 cells a search and estimated its recall at 0.976 to 0.987. Its common class had only 11 samples after a minute. The first of these faults was the cause. We found the other two by reading the code with that size in mind, and did not measure them apart; the caution was 1.

- **An audit stopped all sampling for five seconds,** since the sampler rests for each cell searched. While the blind spot was in doubt every sample was an audit, so classes stayed young, and young classes probe more.
  Above 50,000 cells, an audit now delays only the next audit.
- **A second round opened fewer regions than the first.** A route of 600 cells scans up to 74,000 centroids, but a wide route of 1,500 scanned 43,000, since its breadth grew as a square root from 256 cells.
  Hard searches, blends and near references all overlooked the same regions. The square root now starts at 1/256 of a large table's cells.
- **Blends were charged with the blind spot,** which more cells do not cure, so it raised every search's caution. They also used up the scarce audits.

With those three changes, and others of the same half hour, the same collection probed 570 to 580 cells, and estimated its recall at 0.974 from 2,348 samples. That is one trial.

## Tags and routes

A cell now costs more, since [a thousandth of recall](../bugs/bug-332-recall-of-broad-categories.md) takes 3% more of them. So we tuned routing again, on `routebench`'s table for 100M rows. Its cells were regrouped by repeated halving, as a cluster's are, and there were 20,000 queries.
The times are from a busy machine. In the large cluster a cell cost query nodes about 2 µs.

| Centroids scanned for a tag | Route | Cells for 0.98 | Route, µs | Tag, µs |
|---|---|--:|--:|--:|
| 2,500 | As it is | 482 | 188 | 11.6 |
| 3,750 | | 448 | 178 | 13.7 |
| 5,000 | | 447 | 192 | 16.9 |
| 7,000 | | 455 | 180 | 19.2 |
| 5,000 | Score the marginal cells too | 438 | 201 | 16.1 |
| 5,000 | And open rings down to half the yield | 419 | 241 | 17.0 |

A large table now scans 4,000 for a tag, which saves 7% of the cells. More does harm, we suppose because it puts rows in regions that routes do not open. Wider routes cost about what they save.
With regions from one k-means, the first line needed 383 cells. So better regions are worth up to a fifth, and are the best lead after [second cells](next-steps-for-search.md#second-cells).

## Not built

Second cells in other regions, for a quarter of the rows, should save about 40% of the cells. In that trial, scanning and routing took 59% of the time of the machines that ran gateways and query nodes, so it is the largest gain left.
But a row in two regions changes deltas, checkpoints, compaction's counts, the key directory, text statistics, export and erasure, and it is safe only if all of them change together.
