# Cheaper searches of wide vectors, and of many rows (superseded in part by [one table for a query](principal-axes.md))

At a million rows of 768 dimensions, six cores served under 1,300 searches a second for 100 rows. At 300 a second for 500
rows they answered almost none. [The first work on wide vectors](wide-vectors.md) was about memory, and timed only searches for ten rows
on one-core nodes, so neither cost had been profiled. The tests of large limits checked answers, at 128 dimensions.

All runs here are of `tidewater up` on six cores of an eight-core virtual machine, with the generator on the other two, under the standard churn.
The windows are 15 s, and the rows on disk are in the page cache. The machine is noisy: the same one-thread search took from 375 to 525 µs a minute apart.

## Where the time went

A query's processor time on the query nodes, in ms, from profiles of 407823f:

| | k = 10, at 1,500 a second | k = 100, at 700 |
|---|---|---|
| Scanning signs | 0.38 | 0.54 |
| Reading rows from disk | 0.08 | 0.61 |
| Announcing those reads | under 0.07 | 0.28 |
| Reranking | under 0.07 | 0.27 |
| Everything | 1.2 | 2.9 |

We first looked for a way to return scores without reading. The three-bit code's score has a standard error of about 1.4% (calculated), and
the promise needs 0.18%. Eight bits would take a row from 334 bytes to 952. So the reads stay, and the work was to make fewer and cheaper ones.

## The likeliest node sets a ceiling

Every node visited found a whole limit of rows and read about 1.3 times as many, though the answer has only one limit in all. There were three ways to stop that.

- **Nodes return estimates, and the gateway asks for the winners' scores.** That reads the fewest rows, but doubles the messages, and the second must find the first's view still there. It was not built.
- **The gateway predicts the kth distance.** An offline prototype's predictions left about four times k rows to rerank. That helps at ten nodes a query, but not at two, and needs a model and a way to ask again. It was not built.
- **One node goes first.** The node with the likeliest cells is asked alone, and the distance of its last row goes to the others as a maximum. This was built. It needs no more messages and no new field, and cannot
  change the answer. It costs a second round trip, so it is used from a limit of 64 at 128 dimensions, or 11 at 768 (spare rows included), and not under a filter.

## One system call for a cached row

Each row was announced with `posix_fadvise` and then read. The reader now tries a read that cannot block (`RWF_NOWAIT`), and announces the rest of the batch
only at the first miss. An uncached search makes one more call a batch than it did.

## A limit of 500 did its work twice

A quick worker gave up after 256 reads, and the search began again in the slow queue, which has half the cores. By then the gateway had hedged it, and the queue filled:
27 of 300 searches a second were answered. Rows that are read together now have an allowance of 1,024, and a larger limit is passed on before any work.
With this and the changes below, 400 a second passed, with a strong p99 of 58 ms.

## Recall samples searched the growing rows without a bound

A sample's reference search has a maximum distance, so its sealed results are seldom full, and only a full result bounded the search of the growing rows. For 100 rows that was 8% of a gateway's time.

## Asking again after a burst of deletes

When deletes hid more than the spare eighth of a result, the gateway asked for four times as many rows: 2,256 for a limit of 500, each a disk read, in the slow queue.
It now sizes the second ask by the share that was hidden, which gives about 800 if a fifth was. A small limit is treated as before. This follows from the counts, and was not timed.

## Scanning half the signs

The scan is bound by memory: a cell of 768-dimension rows is about 30 KB of signs, and took 4.4 µs. But 768 signs rule out more than is needed. The 128 of a narrow
row leave only about 140 rows to rerank. So a wide row's short code is now the signs of the first half of its rotated dimensions. The other signs moved in with the magnitudes,
where a rerank reads them. The estimate takes the angle between the two halves for the angle between the whole vectors, and its standard error doubles.

From `test/searchbench -dim 768` on 400,000 rows, at 92 cells and 24,000 rows scanned. The limits include a gateway's spare rows. Counts and recall repeat exactly.

| Signs scanned | Bytes scanned a row | Reranks, limit 13 | Recall | Reranks, limit 114 | Recall |
|---|---|---|---|---|---|
| 768, as before | 100 | 78 | 0.9858 | 714 | 0.9609 |
| 512 | 68 | 106 | 0.9855 | 906 | 0.9608 |
| **384** | 52 | 140 | 0.9852 | 1,094 | 0.9608 |
| 256 | 36 | 228 | 0.9851 | 1,482 | 0.9607 |

That program's times were too noisy to choose by: 261 and 459 µs for 384 signs, against 375 and 525 for 768, and 281 and 478 for 256, with a limit of 13. With a limit of 114 they showed no
gain. In the cluster, with an early version of the one-pass scan added as well, a query node's time for a query fell from 0.83 to 0.67 ms at k = 10, and from 2.06 to 1.80 at k = 100 (one run each, near saturation).
We took a half and not a third, because harder data pays more in reranks: with `-hard`, a half already takes them from 108 to 233. **No real embeddings of this width were tried.** The option is one
line, `scannedSigns`. A filter's lists keep all their signs, since their centroid is far from the rows.

Reranks matter more now, so they were made cheaper in two ways. The kernel that expands a code has an AVX-512 version, and reads half as many lines of the block. And a record keeps one more number,
which spares a rerank from reading the 3 KB centroid. **That is the only growth in memory: four bytes a row, from 334 to 338.** The kernels' support for any number of bit planes was deleted.

## Fewer reads at the edge of the result

A row was read if its estimate less three standard errors beat the kth distance. But the last eighth of what a node returns are spare rows, so that margin came on top of another.
It is now one standard error, unless more than a third of k lie within one of the kth estimate. That exception is for bursts of near-duplicates, where [two had failed](wide-vectors.md#a-wrong-guess).

| Rows that the client asks for | Reads before | After | Recall before | After |
|---|---|---|---|---|
| 10 | 18.2 | 15.2 | 0.9866 | 0.9864 |
| 100 | 150 | 125 | 0.9634 | 0.9633 |
| 10, `-hard` | 20.3 | 17.0 | 0.9828 | 0.9825 |
| 100, `-hard` | 165 | 131 | 0.9563 | 0.9560 |

A node also took any search of over 300 cells to want a very high recall, and pruned less for it. A search for 500 rows probes that many in the ordinary way, so the threshold now rises with the limit.

A cached read costs 1.0 µs for 48 bytes and 1.4 for 3 KB (a small C program), so smaller records would save little time. Mapping the files would save most of it. We did not, because a miss
would then stall a thread that Go's scheduler believes to be running, and could not be detected beforehand as it is now.

The candidates are also sorted by `kernel.Order` now, since the comparison sort took 4% of a query node's time at k = 100. The gain was within the noise.

## Against 5685f9e: both goals were missed

The goals were 1.5 times the highest passing rate at k = 10, and twice at k = 100. The two builds ran alternately, each trial from a copy of that build's freshly loaded collection, and a build's rate
rose a tenth after a pass and fell after a miss. The new build is 01007ed, so it includes the same day's work on the scan, routing, priorities and the transport. The conditions on a steady state and on compaction
were waived, because 15 s cannot meet them. Each entry is a rate, with its strong p99 and its processor time a query in ms. Passes are in bold.

| | Round 1 | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|
| k = 10, old | **2,600** (55, 1.90) | 2,860 (80.1, 1.26) | 2,600 (105, 1.20) | **2,363** (53, 1.52) |
| k = 10, new | 3,400 (96, 1.55) | 3,090 (138, 1.03) | 2,809 (136, 1.23) | 2,553 (115, 1.42) |
| k = 100, old | 1,350 (84, 4.06) | **1,227** (18, 3.07) | **1,349** (27, 3.43) | **1,483** (37, 3.40) |
| k = 100, new | **2,100** (75, 2.20) | **2,310** (72, 1.89) | 2,541 (391, 2.29) | 2,310 (missed the strong p99) |

**At k = 100 the ratio is at most 1.56, since the old build's last trial passed. At k = 10 the new build passed no trial.** The machine's speed changed by half from one minute to the next, so single trials say little.

There were other runs. On a collection of another seed, slightly earlier builds passed k = 10 at 3,400 and 3,700, and missed k = 100 at 2,100 and 2,300. The old build had then just passed 2,148 and missed 2,363 at k = 10, and passed 1,090
and missed 1,200 at k = 100. A first alternating series, stopped to take a newer build, had the old pass 2,250 and 2,475 (k = 10) and 1,090 (k = 100), and the new miss 3,500, 3,181 and 2,180.

The last three misses at k = 10 were not for want of processors. The bounded p99 was under 25 ms, while strong queries, inserts and deletes all took over 110. Those three wait for the log's syncs. The new build rewrote 1.1 to 1.6 rows for each
inserted in the windows that we checked, and its index nodes used twice the old one's time. So we suspect that compaction's writes hold up the log, which shares a disk with the object store here. [A trace later showed](../log/log-stalls.md) that this was the lesser cause.

With 200 samples each, recall was 0.965 for k = 10 at 2,000 a second, 0.963 for k = 100 at 1,200, and 0.962 for k = 500 at 500. Those three runs of 8 s passed, with no wrong score, and the last had a strong p99 of 39 ms.
Bursts of deletes, rows that are not in the page cache, and more than three query nodes were not timed.
