# Regrouping cells for routing: measured, not built

## The problem

A cluster's regions come from splits, so a region's middle is a poor guide to its cells. [An earlier trial](calibrating-a-large-collection.md#tags-and-routes) put that at a fifth of a large collection's cells.
A gateway could cluster the centroids into groups of its own, with no change to any file.

## How we measured

We drew 627,000 small cells from 10M rows, which makes the table of about 160M. *Halved* regions come from cutting those cells in two again and again, which resembles a cluster's. The others come from one k-means. There are about 4,000 of each.
No table of a real large cluster was at hand, and its compactions mend some of this.

This is the share of 4,500 neighbours whose nearest cell is among the centroids that their query scans.

| Regions are chosen by | 5,000 centroids | 10,000 | 20,000 | 40,000 |
|---|--:|--:|--:|--:|
| Their middle, when halved | 0.743 | 0.833 | 0.906 | 0.959 |
| The nearest of eight middles each | 0.774 | 0.862 | 0.922 | 0.968 |
| Eighths of regions, each by its own middle | 0.890 | 0.945 | 0.973 | 0.992 |
| Their middle, after one k-means | 0.930 | 0.971 | 0.988 | 0.997 |

More middles hardly help, and better groups help a great deal. So we regrouped the halved table by Lloyd's algorithm, and ran the production router. Recall is the share of 9,000 neighbours whose tag is among about 460 cells. Times are from one run on a busy machine.

| Steps of Lloyd's algorithm | Route, µs | Rows keep their old tags | Rows are tagged by the new groups |
|--:|--:|--:|--:|
| 0 | 205 | 0.972 | 0.972 |
| 1 | 135 | 0.967 | 0.976 |
| 3 | 122 | 0.972 | 0.978 |

**We had assumed that a more exact route finds more rows. It does not.** A tag and a route overlook the same outlying cells, so the cells that a better route adds hold few of the neighbours.
Only when tags change too does it save cells, about 15%.

## Why it was not built

Routing alone would save about 3% of a query at 300M rows, for a second table and an online k-means in every gateway. With tags it might save 12%.
But lineages, and compaction's rule for outlying cells, assume that a row lies in one of the regions whose middles are nearest. Exact tags would also spread an answer over more regions and nodes.
The gain appears only at sizes that we could not test again, and a mistake would lose rows from searches. It is the best lead after second cells.

## What else did not pay

These are on the halved table, with 30,000 neighbours, unless they say otherwise. A thousandth of recall is worth about eight cells here, or 16 µs in a large cluster.

| Change | Cells | Recall | Route, µs |
|---|--:|--:|--:|
| None | 473 | 0.9597 | 133 to 147 |
| Open rings while one centroid in 1,000 is likely, not 650 | 475 | 0.9611 | 143 |
| One in 420 | 468 | 0.9571 | 119 |
| Let the rings go half as far again | 474 | 0.9603 | 133 |
| Stop the rings of easy queries sooner | 470 | 0.9578 | 145 |
| Score the marginal cells too | 489 | 0.9635 | 140 |
| Seek a tag in 48 regions, not 26, which takes 24 µs in place of 16 | 473 | 0.9593 | 133 |

The best would save under 1% of a query. Ranking a cell lower when its region's middle is far saved 2% of the cells and 15% of the regions, in an exact count with 9,000 neighbours.
