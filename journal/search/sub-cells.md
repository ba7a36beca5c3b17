# Sub-cells, and three entries for each row: built, measured and removed

**At equal recall the design gained nothing at 10M × 768, and was a third slower at 20M × 128.** It was to be kept only if a cluster's searches gained 1.3 times.
It also takes 35 to 48% more memory, and makes a row about four times as costly to load.

Its commits are "kernel: scan strips, which are blocks of any number of lanes" and "rabitq: list each row in three cells, and skip unlikely sub-cells".
"rabitq: remove the sub-cells and further entries, which made no search quicker" reverts both.

## The problem

A search's time follows the short codes that it reads: about 6 MB at 10M × 768 and a recall of 0.975. [Tuning the scan](leaner-scan.md) had run out.
A prototype in C++, which is not in this repository, listed each row in three cells and skipped most of each cell. It reported 2.6 times at 10M × 768, and about 2 at 20M × 128.
Those figures let a row's further cells lie anywhere in an eighth of the collection. Within the row's own region, which needs no change to placement, it reported 1.5 on narrow rows and had no figure for wide ones.
This was that first step.

## What was built

- **Entries.** A row has a short code in its own cell, and in two more of its region, chosen by SOAR's loss. Each names the row's one record. A wide row's entry has 256 signs, not 384.
- **Sub-cells.** k-means cuts a cell's entries into groups of about 16. Each has a *head*: its mean, coded as an entry is. A new kernel scans *strips*, which are blocks of 1 to 16 lanes, so no group is padded.
- **The search** scores every head, and then scans sub-cells in three waves. It stops at a *reach* four fifths of the way from its kth distance to its farthest centroid.
  That uses only differences, so it serves all three metrics. It also grows with the cells asked for, so it needed no new message and no second calibration.
- **The cells stayed as they were,** beside the entries. Counts, gets, and exact, filtered and precise searches read only those, and recall samples are precise. No file changed.
- **Churn.** A late row's entries are loose, and always scanned. The repack that follows each 6% of change moves them to their nearest heads, drops the dead rows' entries, and renumbers the rest.
  An index never reuses a record, so no entry can go stale.

A seeded model test ran inserts, deletes, drift, repacks and compactions against brute force, for each metric and both kinds of record, and checked every entry against its record.
It caught three planted bugs: no removal of repeats, stale places after a repack, and loose entries left unscanned.

## Results

These are from `searchbench -recalls` at the second commit, with its constants varied. It finds each side's nprobe for the recall, and the sides then take turns every 100 of 2,000 queries, on one thread, for three passes.
Times are the median pass in µs, routing included. The passes differed by up to 10%, and by up to 23% in the two wide lines marked *, when the host was busy.
The machine had 32 EPYC cores and no other work of ours. It seems to have lacked AVX-512, since the prototype would not compile there.

**10M × 768 with [the spectrum of text](real-spectrum.md), at 0.975.** Whole cells probe 460, and take 390 bytes a row and 4.4 µs to load one.

| Design | Whole cells; design | Gain | Cells | Heads; entries | Reranks | Bytes a row | Further µs to load |
|---|---|--:|--:|---|--:|--:|--:|
| 256 signs alone, in strips | 947; 1,277 | 0.74 | 495 | 7,900; 123,000 | 543 | 442 | 2.4 |
| With pruning | 940; 1,132 | 0.83 | 737 | 11,600; 44,700 | 510 | 442 | 2.4 |
| Three entries, no pruning * | 972; 1,444 | 0.67 | 240 | 12,100; 191,000 | 529 | 527 | 13 |
| Two entries, pruned | 941; 1,023 | 0.92 | 439 | 14,700; 61,200 | 419 | 485 | 9.2 |
| **Three entries, pruned** | 909; 915 | **0.99** | 287 | 14,400; 58,000 | 485 | 527 | 13 |
| That with 384 signs * | 1,032; 1,019 | 1.01 | 283 | 14,200; 53,800 | 226 | 579 | 15 |
| That with 256, over three nodes | 1,079; 1,173 | 0.92 | 264 | 13,300; 61,200 | 1,110 | 527 | 13 |
| On one, with a fifth of the rows replaced | 920; 1,012 | 0.91 | 293 | 14,700; 66,600 | 505 | 545 | |

**20M × 128, at 0.975.** Whole cells probe 235, and take 173 bytes a row and 1.1 µs to load one.

| Design | Whole cells; design | Gain | Cells | Heads; entries | Reranks | Bytes a row | Further µs to load |
|---|---|--:|--:|---|--:|--:|--:|
| One entry in strips, no pruning | 270; 411 | 0.66 | 250 | 4,100; 63,800 | 184 | 205 | 0.7 |
| With pruning | 263; 381 | 0.69 | 375 | 6,200; 28,200 | 180 | 205 | 0.7 |
| Three entries, no pruning | 261; 485 | 0.54 | 132 | 6,400; 102,000 | 230 | 256 | 3.7 |
| Two entries, pruned | 258; 325 | 0.79 | 212 | 6,900; 30,800 | 178 | 231 | 2.4 |
| **Three entries, pruned** | 269; 353 | **0.76** | 171 | 8,300; 34,100 | 226 | 256 | 3.7 |
| That over three nodes | 305; 387 | 0.79 | 157 | 7,700; 33,300 | 451 | 256 | 3.7 |
| On one, with a fifth of the rows replaced | 289; 410 | 0.70 | 171 | 8,300; 38,200 | 232 | 264 | |

The bytes are the index's alone, without keys and columns. The lines without pruning still score their heads. The replaced rows did not drift.

| Gain | Three entries | Two |
|---|--:|--:|
| 10M × 768, at 0.95 | 0.87 | 0.90 |
| 20M × 128, at 0.95 | 0.78 | 0.83 |
| 1M × 768, at 0.975, with AVX-512 on a busy machine | 0.85 to 0.95 | |
| 1M × 128, likewise | 0.7 to 0.8 | |

**A cluster was run once each way,** as a check of the answers: 300,000 × 768 at 150 queries a second, on four shared cores. Both kept every promise that the benchmark checks.
The query node took 1.94 ms a query with the design and 1.58 without, and only the run with it shed load while warming up. The cores were too busy for those times to mean much.
The gateway settled at an nprobe of 270 both times, at recalls of 0.994 and 0.993. So in its first 80 seconds the stopping rule took none of the saving in cells. No large cluster was run, since the search alone had already failed.

## Why it lost

1. **The prototype's wide baseline was too slow.** It asked the production index for 10 rows, where a gateway asks for 13. A wide search drops unlikely candidates on the understanding that its last rows are spares,
   so it lost recall, and needed 369 cells for 0.975 at 1M rows where 262 do. We ran the prototype again both ways, with AVX-512:

   | The prototype's gain at 1M rows and 0.975 | 768, baseline asked for 10 | 768, for 13 | 128, for 10 | 128, for 13 |
   |---|--:|--:|--:|--:|
   | Entries within the region | 1.54 | 1.23, 1.29 | 1.11 | 1.10 |
   | Within an eighth of the collection | 1.83 | 1.47 | | 1.38 |

   The prototype itself still finds only 10. At 10M × 768 its baseline probed 724 cells, and ours 460, though ours had one more round of clustering. So its 2.6 is probably nearer 1.7.
2. **A region has too few of a row's neighbouring cells.** Three entries halve the cells and triple the entries in each. Pruning then gives back little more than that cost.
3. **Fewer bytes were not less time.** The wide design reads about 2.7 MB of short codes against 6.2, and the narrow one 0.9 against 1.2. But a strip has about 11 lanes and lies by itself, so an entry of 36 bytes
   cost 3.7 ns, nearly what a row of 52 costs in a whole cell. And 256 signs double the reranks, each of which must now follow a reference and may need another cell's centroid.
4. **Ours is slower than the prototype,** by about 1.4 times at 1M rows, each against its own baseline. Its records are relative to the region's middle, so a rerank needs no second cell, and wide ones have four bits where ours have three. Ours would need a new format of record for that.
   The first line of the narrow table is the price of our strips and references alone. So a better version is possible, but the prototype suggests about 1.25 for wide rows.
5. **Writes would take back most of that.** With two copies, a query brings 2.4 inserted rows and about 4.8 rewritten ones to each. That is about 190 µs a query for wide rows and 50 for narrow ones, by arithmetic.
   A gain of 1.25 saves 180 µs at 10M × 768. A warm restart would also have to draw every sub-cell again.

## What else was tried

| Change | Result |
|---|---|
| 1.9 standard errors for entries, as for rows | 1,150 reranks at 1M × 768, against 450 at 1.2. A row has a chance with each entry, so 0.9 to 1.2 is best |
| A reach of 0.3 to 0.9 | From 0.65 to 0.9 cost about the same. At 0.5 and below, narrow rows need two to six times the cells |
| Scanning a fixed 15 or 25% of the sub-cells | 0.92 and 0.97 at 10M × 768; 0.75 and 0.80 at 20M × 128 |
| The prototype's reach, a multiple of kth^0.75 × farthest^0.25 | 15% fewer entries at 1M × 128, and more at 768. The multiple is 1.33 for one and 1.0 for the other, so it would need calibrating |
| Sub-cells of 10, 12 or 24 | No quicker |
| Two, three or five rounds of k-means | Within 4% of each other in entries scanned |
| SOAR's weight at 0.5 or 2, in place of 1 | About 5% more entries |

The ninth bit was not built. It changes the record, and the prototype put it at 1.1.

One test failed first: under IP a long row in a probed cell was missed. Such rows are left to the scan, whose bound was now tighter. The design therefore scored long rows from their records in probed cells too.

## What is left

The saving in cells comes from entries in other regions, as [the first study](cell-quality.md) found. That needs whole groups of regions on one node, and references that outlive a compaction.
Before building it, run the prototype against a baseline that asks for 13 rows, at 10M × 768 or more, and subtract the writes. We meant to, but it needs AVX-512 and 32 idle cores together.
