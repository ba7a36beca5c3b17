# A layout for filters: lists by value

## The problem

At 10M rows, a filter that is unrelated to the vector should reach half the unfiltered query rate down to 0.1% of the rows,
and one that goes with the vector should reach a third down to 1%. [Two earlier designs](filters.md) missed even a third.
Both kept the rows in the order of their cells. The ten nearest rows that pass a selective filter are spread over thousands of
cells, and each cell costs a centroid, a lookup table, its marks and several cache misses, for one or two rows.

The earlier tests missed nothing here: the rate was measured, and reported as missed. But the only measure of it was a whole
cluster, which takes many minutes. `TestCostOfFilters` in [internal/role/gateway](../../internal/cluster/reader/filterbench_test.go) now gives the
cost of every filter in about three.

## The design

For each indexed field, a region has about 256 [lists](../../internal/index/rabitq/lists.go), one for each stretch of the field's values. An entry is a
one-bit code of the row and the row's position in its cell, where the fine code is. The codes are relative to one centroid for
the whole region, so one lookup table serves all the lists that a filter touches. Lists are appended to as cells are, so churn
leaves no unsorted tail: a new row goes into the right list when its delta is applied.

The lengths of the lists tell a node at once what scanning them would cost. It [chooses](../../internal/role/query/sealed/filtered.go), region by region,
between that and probing the cells that the gateway named. Lists search the whole region, so the gateway leaves it out of later rounds.
When the next round would be very wide, the gateway instead offers the nodes every region (a sweep), and says what the round would have cost.

- **Two fields.** The field that fewer rows pass supplies the lists. The other field's marks are kept a second time, in the order of those
  lists, once a filter has combined the two. An `or` of different fields has no lists, and probes cells.
- **Marks only rule rows out.** A row is matched against the real filter when it is near enough to be kept. So nothing has to know whether a mark
  is certain, and a filter with no index at all takes the same path. Under a [broad filter](#broad-filters) only the rows of the result are matched.
- **Counts, queries and deletes by filter** read the same lists. The table of counts for each cell is deleted.
- **Growing rows** are tested before their distance is computed. If few pass, all of those are searched, whatever their cells.

**Memory.** An indexed field takes 33 bytes a row and copy at 128 dimensions, where the row itself takes 199. At 768 dimensions it takes 117, beside 367.
The earlier columns took about 12. Each ordered pair of fields that filters combine adds about 2.5. At most six undeclared operands are indexed at once.
Indexing a row took 0.36 to 0.57 µs a field at 128 dimensions and 1.8 µs at 768, against 0.26 before.

## Three layouts compared

These are microseconds of CPU for a search of the sealed side, with its routing and messages, in one process on an 8-core EPYC virtual machine. The rows were at rest:
10M of 128 dimensions in 223 regions. Recall follows each figure. `price` is unrelated to the vector, `own` includes the query's category, `other` excludes it, and `opposite` is the far end of
the space. `both` is `own` together with a tenth of the prices, and `in` lists ten sellers of 10,000.

1. **Marks in the order of the cells** (6b1a439, where the new stopping rule had already replaced the surveys of [the second design](filters.md)).
2. **Lists without short codes** (2cf525a, undone by 8a1a6fd). Every row that passes goes straight to its fine code, which would save 20 of the 33 bytes.
   Its two thresholds were estimated, and not tuned.
3. **Lists with short codes** (8a1a6fd), which we kept.

| Filter | 1. Marks by cell | 2. Lists, no codes | 3. Lists with codes | 3, on a second machine |
|---|---|---|---|---|
| None | 764, 0.968 | 631, 0.972 | 711, 0.972 | 748 |
| `price` 50% | 1,104, 0.975 | 1,165, 0.975 | 1,240, 0.974 | 1,220 |
| `price` 10% | 1,499, 0.979 | 1,522, 0.978 | 1,268, 0.983 | 1,428 |
| `price` 3% | 1,737, 0.973 | 1,944, 0.970 | 893, 0.971 | 981 |
| `price` 1% | 1,897, 0.974 | 2,739, 0.977 | 982, 0.976 | 997 |
| `price` 0.1% | 3,195, 0.975 | 1,686, 0.975 | 1,046, 0.972 | 1,096 |
| `own` 50% | 1,154, 0.974 | 1,080, 0.972 | 1,215, 0.977 | 1,265 |
| `own` 10% | 1,288, 0.977 | 1,287, 0.977 | 1,004, 0.975 | 1,157 |
| `own` 1% | 1,344, 0.976 | 1,638, 0.978 | 960, 0.983 | 946 |
| `other` 50% | 2,713, 0.984 | 2,943, 0.983 | 3,088, 0.986 | 3,108 |
| `other` 10% | 3,361, 0.980 | 5,508, 0.979 | 2,652, 0.981 | 2,594 |
| `other` 1% | 5,066, 0.979 | 7,229, 0.981 | 1,850, 0.983 | 1,877 |
| `opposite` 50% | 2,356, 0.982 | 3,292, 0.980 | 2,259, 0.974 | 2,096 |
| `opposite` 10% | 10,830, 0.970 | 14,683, 0.976 | 4,293, 0.975 | 4,788 |
| `opposite` 1% | 14,634, 0.977 | 10,136, 0.932 | 2,839, 0.974 | 3,328 |
| `both` 10% | 1,533, 0.976 | 1,565, 0.976 | 1,435, 0.980 | 1,489 |
| `both` 1% | not kept | 1,517, 0.977 | 1,109, 0.983 | 1,173 |
| `in` 0.1% | 4,973, 0.981 | 3,385, 0.984 | 1,542, 0.976 | 1,695 |

Each figure is one run of 4,000 searches, with recall from 300, and figures vary by a tenth or more. The stopping rule was made a little more careful between the first
column and the others. Lists gain nothing at 50%, where they cost up to a seventh more: the cells are already dense with rows that pass. Without short codes they gain little
anywhere, since a fine code and its centroid are a dozen cache lines and a short code is a third of one. A fully sorted copy was not built. It would have to be
rewritten, or grow an unsorted tail, under churn, and our lists are sorted within themselves when they are made.

With 2M rows of 768 dimensions under Cosine, before the sweep was widened (layout 1, then 3): none 1,229 and 1,271; `price` 50% 1,487 and 1,908; 10% 2,225 and 1,622;
1% 2,175 and 1,319; 0.1% 2,971 and 1,442; `other` 50% 3,296 and 3,724; 1% 4,653 and 1,829; `opposite` 10% 6,839 and 3,578; 1% 6,510 and 2,316. Recall with lists was 0.961 to 0.996.
With 4M rows under IP, at 68f9735 only: none 1,512; `price` 2,260 at 50% and 1,163 at 0.1%; the dearest was `opposite` 50% at 3,188; recall was 0.973 to 0.987.

## Tuning, and wrong guesses

- **The gateway was half the cost of the far filters.** At first `opposite` 1% routed to 5,200 cells, whose regions the nodes had searched whole anyway, and took 4,089 µs.
  Sweeping with a budget pooled over a node's regions took that to 2,689. It did nothing for `opposite` 10%, which scans a million entries either way.
- **The price of a cell**, in entries of lists, is 1,000. With 400, `other` 10% went from 2,364 to 2,611 µs and nothing gained. 200 and 2,000 were no better.
- **We expected reranks to dominate**, since a code relative to the region is less exact. But bounds at 1.5 standard errors in place of 2, and batches
  of 65,000 entries in place of 6,000, changed nothing that we could measure. In a profile of `opposite` 10% the scan is 23% of all CPU, reranks 18%, picking blocks 7% and finding the lists 7%.
  At `price` 1% the scan is 7% and reranks 24%.
- **Smaller rounds after a sweep**, in proportion to the regions still incomplete, made five or six rounds of `opposite` 10% and saved little. One such run had a recall of 0.949.
- **The samples could not see what a sweep missed.** Layout 2 reached only 0.932 for `opposite` 1%. Reading the code showed that a sample's reference search probed eight times the search's cells,
  which can reach less far than a sweep. A search that has swept is now checked against every region (b8d1356). Layout 2 was not run again.
- **A list's code is made from the fine code, and inherits its error.** An existing test with a few enormous rows, once it also ran over lists, had a recall as low as 0.1. The bound now allows for that error.
- **Repacking made every index afresh.** A region's codes are repacked when one row in 25 is dead. Three indexes of 45,000 rows took 28 to 35 ms to make, and a repack that copies them takes 14 to 26 (68f9735), on a busy machine.

## A first search on a field

A search used to make the missing index itself, in the queue that exact searches use, and at 100M rows that took 5 to 14 s. The tests had only small collections, whose indexes a quick worker
could make. Now a search only notes what it would have used, and the node makes the index in the background. Meanwhile the search tests the rows that are near enough to be kept. If that is too long
for a quick worker, it goes to queues that exact searches and scans never enter.

We ran sixteen exact searches at once on an 8-core cluster with 11M rows, where each took up to 30 s, and then sent first searches by `id % n`:

| Rows that pass | At 417eb5d | At 4d78817 |
|---|---|---|
| One in 11 | 18 ms | 11 ms |
| One in 101 | 21 ms | 22 ms |
| One in 10,007 | 414 ms | 263 ms, and 1,063 for the second |
| One in a million | refused after 5.3 s | 4.5 s |
| None | 17.1 s | 4.1 s |

The first attempt moved a search to the exact searches' queue after two seconds, and the gateway gave up on a node that took over 400 ms for a round. The last two cases are still slow, because they must test every row on
cores that the exact searches have filled. Once its index was made, the third took 5 to 7 ms. Nothing was run at 100M rows.

## The whole cluster

We ran each filter three times at d2801ad, at about 11M rows in a steady state; [every window](../performance/earlier-results/filters.csv) is listed. **The aim was met only in part.** Every filter that passes 1% or less met it
in all three, as did `own` at 50% and 10%. `price` 10%, `other` 50% and `other` 10% met it twice, `opposite` 50% once, and `price` 50% and `opposite` 10% never. Recall was 0.952 or more.

A [second series](../performance/earlier-results.md#filtered-search), at 83b3017 and so after the work on broad filters below, met the aim in all three runs for `price` and `own` at every share and for `other` 1%.
`opposite` 50% met it twice; `other` 50% and 10% and `opposite` 1% once; and `opposite` 10% never. We did not find out why `opposite` 1% fell from three runs to one. It missed narrowly, at 86 and 96 ms.

An earlier trial of 417eb5d, with 20 s windows on a growing collection, passed `price` at 10% and 0.1% at half the rate. It failed `price` 50%, `other` 50% and 10%, and `opposite` 10% and 1%. The last had a recall
of 0.948 while overloaded. We also began the main runs on a growing collection, and stopped after one unfiltered window each, because that is not a steady state. All are in the list of windows.

What is left:

- **Broad filters**, which lists do not help. A cell under a filter costs its marks as well as its codes, and the search needs more cells. `price` 50% also had a recall of 0.982 or more where 0.95 was asked,
  but the [trials below](#broad-filters) found little that the stopping rule could safely give back.
- **`opposite` 10%** scans nearly all the million rows that pass. It needs a way to rule out whole regions that are rich and far.
- A sweep asks every region, and a sample of a swept search reads every region. Neither has been run above 11.4M rows.
- The costs that choose between lists and cells were fitted on one synthetic data set, at 128 dimensions.

## Broad filters

We then profiled the six filters that missed their rate, with 4M rows in 89 regions, on four cores of a busy machine. No one cost stood out. Matching rows against the filter was 12% of the CPU of
`price` 50%, and 6% to 9% of that of `other` and `opposite` 10%, because each match waits for the row's key, the start of its record and the record. Finding the filter's two ends among each region's bounds was 3% to 4%.
We had suspected the marks of the cells, the gateway's maps and the decoding of the filter, but each was about 3% or less. Reranking the entries of lists was 10% to 23%.

Separate runs differed by a fifth or more, which hid gains of this size. So we switched between the variants every 200 searches within one process, with a temporary change to `TestCostOfFilters`.
Each figure is from 3,000 searches after 8,000 that calibrated the rule, with recall from 1,500. A cell gives the microseconds of CPU in all, and then those on the query nodes. Each column includes the changes to its left.

| Filter | Before | Optimistic matching | Prefetched bounds (kept) | Recall in those three | A lighter prior | 50% second rounds |
|---|---|---|---|---|---|---|
| `price` 50% | 698, 355 | 654, 300 | 640, 290 | 0.969 | 650, 290; 0.968 | 662, 279; 0.963 |
| `price` 10% | 740, 381 | 688, 331 | 671, 315 | 0.978 | 663, 309; 0.979 | 713, 314; 0.976 |
| `other` 50% | 1,520, 903 | 1,425, 829 | 1,419, 818 | 0.973 | 1,271, 711; 0.965 | 1,280, 661; 0.968 |
| `other` 10% | 1,403, 795 | 1,355, 738 | 1,334, 725 | 0.974 | 1,387, 783; 0.979 | 1,490, 762; 0.975 |
| `opposite` 50% | 1,234, 663 | 1,145, 587 | 1,138, 582 | 0.972 | 1,200, 575; 0.970 | 1,391, 658; 0.976 |
| `opposite` 10% | 2,078, 1,230 | 2,101, 1,226 | 2,066, 1,173 | 0.977 | 2,015, 1,173; 0.975 | 2,056, 1,112; 0.972 |

**Optimistic matching** finds the result by marks alone, and then matches its rows together, so that their cache misses overlap. If one fails, the node repeats the search and matches as it goes, so the answer is
the same either way. It is tried only when indexed tests make up the whole filter and many rows pass, and a reader that has had to repeat a search does without it for the next sixteen. We also considered trusting
the marks that lie wholly inside a range. But strings are ranked by a hash, and a mistake there would return a row that fails the filter. With the prefetches, five filters take 5% to 9% less CPU, and `opposite` 10% gains nothing.

These were tried and not kept:

- **A lighter prior.** Much of the spare recall is that of a young kind: `price` 50% had 0.985 in its first hundred searches, 0.975 up to 500 and 0.969 after 8,000. The rest is in easy classes, for which the first round is
  more than enough. For `other` 50%, a class also starts from a correction of about ten, which still outweighed 140 samples. Bounding that weight saved it a tenth, and helped no other filter clearly. But it cost 0.008 of recall,
  and on the whole cluster that filter had only 0.961 to 0.972.
- **Other shares of second rounds** than 30%. Half is in the table. With 15%, in a separate run, `other` 50% probed 450 cells in place of 360, and no filter was cheaper.
- **Other prices of a cell.** At 500, `price` 50% and `other` 50% took a tenth less, but `opposite` 10% took 12% more and fell to 0.968. At 2,000, `other` 10% took 11% less and `opposite` 10% 7% less, but `price` 50% took 4% more.
  Using 500 where over a quarter of a region passes and 2,000 elsewhere saved 1% to 3% for both `price` filters and `other` 50%, and 9% for `other` 10%. It was not measured for `opposite`, and may be worth another trial.
- **Bounds at 1.5 standard errors in lists** saved 11% for `opposite` 10%, about 5% for `other` and nothing for `price` 50%, and lost up to 0.002. More cells cannot mend that loss where regions are searched whole.
- **Reranking 48 entries together** in place of 16 ranged from 6% less to 2% more.

Samples are not in those figures. Of a kind's first 8,000 searches, 7% were sampled with no filter, 8% to 12% under five of these filters, and 22% under `opposite` 10%, whose searches fell into 53 classes. A sample took 1.5 to 3 ms.
We did not change that, and did not try leaving out weak owners, which two nodes cannot show.

## As built at cluster version 38

[The design page](../../docs/design/index.md) has the outline. These are its details and special cases.

### Filters

A filtered search probes in the same rounds. For each region, a query node takes the [cheaper](../../internal/role/query/sealed/filtered.go) of two plans.

| Plan | How it works |
|---|---|
| Probe the cells named | It rules out rows by a [column](../../internal/data/filter/column.go) of two-byte codes of their values |
| Scan a scalar index | An indexed field keeps a second RaBitQ code of every row, in [lists](../../internal/index/rabitq/lists.go) grouped by value. This searches the whole region, so later rounds leave it out |

[Scalar indexes](../../internal/role/query/sealed/scalars.go) are in no file. They are built in the background, in [bounded steps](../../internal/role/query/sealed/ranking.go), for fields that have a declared index or that filters [have read](../../internal/role/query/sealed/demand.go).
A search never waits for one. Until it is ready, the search tests the filter on the rows that are near enough to be kept.
