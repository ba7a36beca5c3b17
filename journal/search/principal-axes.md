# Short codes on principal axes, and one table for a query

**One table for a query is in use. The principal axes are not:** they lost recall on some data ([bug 299](../bugs/bug-299-principal-axes-lose-recall.md)).
Query nodes scan plain signs. The trainer has been deleted: commit 91741766 has it, and commit 01d786c shows how a query node trained and adopted axes.
Only a bound that allows for the worst of the weak axes is safe. By calculation that needs the axes that hold 95% of the variance, which leaves no gain at 128 dimensions or on text.
A search could instead widen its bounds when the rows that it finds break theirs, but it would not notice a lone neighbour that it had lost.
Or the weak axes could get a few signs of their own, after a random rotation, and a length of their own. That is unbiased for any query. We calculate that it matches the error of plain signs with 96 bits in place of 128 on the usual narrow rows,
290 in place of 384 on text, and 160 on the usual wide rows. So with its wider header it would pay only on the last, which flatter it.

## The problem

In a cluster, searching took 280 µs of a query at 128 dimensions and 590 at 768, against estimated limits of 108 and 208. Setting up for each cell took 56 and 110 of those,
the scan 52 and 124, and reranks 52 and 73. Each cell needed its float32 centroid read, the query rounded against it, and a lookup table built. A row's bits were spread evenly over all its dimensions.

A prototype in C++ searched only the leading principal axes, with one query for all cells, and was 1.6 to 4 times as fast. But it reranked a fixed number of rows, tuned for each data set.
Tidewater reranks by an error bound, on which filters, large limits, near-duplicates and finding a row by its own vector all rely.

## The design

- **Bits go where the variance is.** Each goes to the axis where it saves the most error, up to four for an axis. The code is the shortest whose measured error is under a target.
- **The code is linear in its bits,** so the old block layout and shuffle kernels scan it unchanged, for any mix of widths. The prototype's byte products have one width for all axes, and are slow without VNNI.
- **Each row is scaled so that its own vector gets an exact estimate,** as in RaBitQ. A row that the axes suit badly gets a large scale, and so a wide bound.
- **The centroid's product with the code is in the row's bias,** so one table serves a whole search. A cell of near-duplicates would drown in that table's rounding, and builds its own.
- **A short code is derived from the row's SQ8 or three-bit code.** So each query node learns axes for itself, from a reservoir of the rows that it encodes, and can change them by repacking.
  No file or message holds axes. The price is that a wide row's record now has all its signs, 48 bytes more at 768 dimensions.

Axes for each region were ruled out by arithmetic: a query would read a matrix of 100 KB or more for each of 15 regions. Axes for the whole collection, chosen by the coordinator,
would need a stored format and a way to change them across views, and would find the same axes.

## Choosing the code

This is an offline count of the rows that pass a bound set to lose 0.3% of the ten nearest, when the kth distance is known beforehand. It is from 1,000 queries and 60,000 sampled rows.
[The text rows and the real sets](real-spectrum.md) are described apart. The figure in brackets is how many standard errors that bound needed.

| Data | Signs, as before | 64 bits | 96 | 128 | 256 | 384 |
|---|---|---|---|---|---|---|
| Usual, 5M × 128 | 143 (2.0), from 128 bits | 183 (1.3) | 64 (1.2) | **38** (1.0) | | |
| Usual, 1M × 768 | 80 (2.0), from 384 | 138 (1.1) | | **40** (0.8) | | |
| Text, 1M × 768 | 160 (2.1), from 384 | | | 664 (1.8) | **90** (1.3) | |
| all-mpnet-base-v2, 71,000 × 768 | 101 (1.9), from 384 | | | 501 (2.1) | **92** (1.7) | 43 (1.4) |
| all-MiniLM-L6-v2, 175,000 × 384 | 40 (1.7), from 384 | | | 541 (2.1) | **71** (1.6) | |

So the axes save two thirds of the bits on the usual wide rows, a third on mpnet, and little on MiniLM, whose spectrum is nearly flat.

- Overstating the weaker axes, to make up for those left out, took mpnet's count from 124 to 92. It was kept.
- Weighting an axis by its variance, in place of the square root, was worse on all five: 99 against 92 on mpnet.
- Storing each row's own error gained 2% or so, and was not worth a wider header.
- Scaling the bound by the kth distance, in place of the distance to the centroid, gained 0 to 18%. It was not built, because pending bounds would then depend on the limit.

The bound is 1.7 standard errors for all data. On mpnet, 1.25 lost 0.19% of recall against the old code, and 1.6 lost 0.05%. On the usual rows 1.25 would save a sixth of the reranks, about 2 µs.
Shorter codes were worse than they looked: with a target error of 0.058 and a bound of 1.3, mpnet lost 0.57%.

## What each change gained

These are µs for a search in `searchbench`, routing included, at a recall of 0.953 to 0.957. The builds took turns three times on an otherwise idle 32-core EPYC virtual machine, with the three sets side by side.
Every run is shown. Each of the first four columns includes those before it.

| Data | Before | One table | **And the int8 rerank: in use** | And principal axes | AVX-512 off: before; in use |
|---|---|---|---|---|---|
| Usual, 5M × 128 | 125, 126, 127 | 114, 140, 178 | 122, 125, 139 | 102, 107, 124 | 120, 128, 134; 115, 122, 124 |
| Usual, 1M × 768 | 189, 194, 200 | 171, 173, 176 | 147, 160, 166 | 118, 119, 164 | 185, 186, 190; 148, 153, 154 |
| Text, 1M × 768 | 436, 448, 492 | 386, 396, 417 | 360, 374, 386 | 295, 295, 311 | 452, 455, 461; 359, 372, 382 |

At 128 dimensions the second and third columns run the same code, so they show the noise. On a busy machine, four runs on the 71,000 mpnet rows took 97 to 125 before, 98 to 124 now, and 84 to 92 with axes.

**What is in use gains nothing measurable at 128 dimensions, and 17% at 768,** for 13% more memory there. The axes would take a further 15 to 25% off. The aim was half the time, and it is missed.
The builds were not compared in a cluster, where setting up for a cell costs several times as much as here.

## Recall and costs

With plain signs and one table, recall and reranks are as they were: 0.9554 and 121 on the usual wide rows, 0.9534 and 361 on text, and 0.9596 and 192 on mpnet under L2, against 0.9590 and 200.
A row takes 172 bytes at 128 dimensions and 390 at 768, against 169 and 346. Scanning a third of a wide row's signs, not half, would save 16 bytes, but took text from 361 reranks to 873.

The rest of this section is with trained axes. Counts and recall repeat, apart from which rows the trainer happens to sample.

| Data | Recall: before, after | Reranks | Bytes a row |
|---|---|---|---|
| Usual, 5M × 128 | 0.9562, 0.9571 | 197, 93 | 169, 172 |
| Usual, 1M × 768 | 0.9558, 0.9556 | 123, 131 | 346, 360 |
| Text, 1M × 768 | 0.9533, 0.9534 | 373, 309 | 347, 375 |
| mpnet, cosine; IP; 100 rows | 0.9745, 0.9748; 0.9700, 0.9694; 0.9634, 0.9632 | 222, 165; 186, 149; 1,637, 1,199 | 353, 378 |
| MiniLM, the same | 0.9511, 0.9506; 0.9453, 0.9438; 0.9203, 0.9200 | 76, 91; 70, 85; 796, 877 | 482, 470 |

Encoding a row costs more, since it is projected. In a cluster of 1.5M × 128 under churn, making short codes took 0.4% of all processor time. A training takes 0.05 s at 128 dimensions and 0.6 s at 768, in the background.

The marketplace workload ran for 30 s on a cluster, with 120,000 MiniLM rows and with 300,000 synthetic ones. Its thirteen kinds had recalls of at least 0.985 and 0.974, no score was wrong,
and all 317 new rows were found. Neither run was long enough to compact.

## Wrong guesses and bugs

- We calculated that 128 bits on axes would be no better than 128 signs on the usual rows. They pass a quarter as many rows. The calculation gave every axis the same bits, and ignored that a true neighbour agrees with the query most on the leading axes.
- A three-bit code is 2% longer than its residual. Scaling the short code to the residual's length biased every estimate, and recall at 4,096 dimensions fell to 0.943. An old test caught it.
- We expected a large scale to be enough for rows that have drifted to another subspace. Under IP their recall was 0.944. A cell with many such rows is now scanned with a wider bound.
- **We judged recall only on five data sets and the marketplace workload, and it held on all of them.** A review then tried other shapes of rows and queries, and found recalls of 0.64.
- Axes learnt from copies of one vector lost other rows ([bug 292](../bugs/bug-292-axes-learnt-from-copies.md)).

## The roofline, and what is left

With axes, a search of 5M × 128 reads 450 KB of short codes, 45 KB of centroids and 18 KB of records, and its routing about 200 KB. One core reads random pieces of that size at 12.5 GB/s, and streams at 27,
so those bytes take 26 to 57 µs. The profile is flat: the scan is 20%, waiting on prefetches 17%, and routing a third. A much faster search must touch fewer bytes and pages.
[The next steps](next-steps-for-search.md) are measured apart.

On arm64 the scan, routing, rotation, rounding and both reranks now have NEON kernels. They pass the tests under QEMU, and have never been timed.
