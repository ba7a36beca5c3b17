# Wide vectors: originals larger than memory

At 768 dimensions a query node kept 952 bytes of codes for an original of 3,072: a bit and a byte for each
dimension, as at 128. With keys and headroom, its disk could never hold three times its memory, and
4 billion rows would have needed 8.7 TB of it.

## No small code can give a score

Scores are promised to 1%, which [we take](short-codes.md) as 5.5 standard errors. The tenth neighbour is about as far from the query
as a row is from its cell's centre, so at 768 dimensions that needs a code within 2.5% of the residual. Eight
bits give 0.8%, seven 1.6% and six 3.1%. So either memory shrinks by an eighth, or **every result is read from
disk**. Once it is, the code has only to rule the other rows out, and the question is how few bits do that.

## The options

From `go run ./test/searchbench -dim 768 -efforts 100`, on a million rows (half a million with `-hard`), for ten
results. Counts and recall repeat exactly. The processor time, 320 to 630 µs, varied more between runs on that busy
machine than between options, and leaves out the disk.

| In memory, a dimension | Bytes a row | Originals read: L2 | Cosine | IP | Harder data | Recall, L2 |
|---|---|---|---|---|---|---|
| The sign and a byte, as before | 952 | 0 | 0 | 0 | 0 | 0.9852 |
| The sign and 3 bits | 437 | 12.2 | 12.1 | 12.2 | 12.9 | 0.9877 |
| **The sign and 2 bits** | 334 | 14.5 | 14.3 | 14.3 | 16.0 | 0.9878 |
| The sign and 1 bit | 232 | 20.4 | 20.3 | 19.6 | 25.0 | 0.9879 |
| The sign alone, reranked from disk | 131 | 52.3 | 52.9 | 38.9 | 81.5 | 0.9879 |

All were one piece of code until [later work](wide-searches.md) fixed the bits at two. In 407823f, set `coarsePlanes`, and `coarseStep` to 0.335, 0.586, 0.996 or 1.596. Recall rose, because
close calls are now settled exactly. Two bits are the knee: a third saves two reads for 100 bytes, and with fewer
the reads depend much more on the data. Real embeddings may be harder than ours. The worst case is pure noise, where all rows
are nearly equally far: there two bits read 2 to 4% of 2,000 rows, even at the narrower margin below.

The bits are of the magnitude. They join the sign that the scan already has, so the code is of three bits for the price of two:
extended RaBitQ, with one grid for all rows. A kernel expands them to bytes, and the old kernels do the rest. A row also keeps the size
of its own error. Nothing in the object store changed, since codes are made as a region is loaded.

**The byte codes in a mapped file** were not built, since counting settles it. A search looks at 60 of them, against 14 originals. Either
the page cache holds them, which is the same memory by another name, or they cost four times the reads, and a quarter more disk.

## Reading together

One read after another would hold a one-core node for milliseconds. So a search first tells the kernel of all the rows that it expects
to want (`posix_fadvise`), and then reads them. That needs no threads, and checksums and errors work as before. A small program
made such reads at random in an uncached file, on three one-core virtual machines whose hosts may have had the blocks in memory. These are each machine's medians, in µs:

| For one search | Elapsed | Processor |
|---|---|---|
| 14 originals, in turn | 730 to 1,780 | 410 to 900 |
| **14 originals, together** | 180 to 620 | 150 to 210 |
| The same, in the page cache | 32 to 37 | 34 to 46 |
| 52 originals, together | 530 to 1,200 | 420 to 520 |
| 60 byte codes, mapped | 3,270 to 3,830 | 1,590 to 1,950 |
| The same, announced together | 470 to 620 | 400 to 610 |

## A wrong guess

A row is read if its estimate, less three standard errors, beats the kth exact distance. Two seemed enough: 12.8 reads for 14.5, and
recall 0.9873 for 0.9878. But in a burst of near-duplicates *every* true neighbour is a close call, each then has a 2% chance of being passed over, and the test of bursts
failed at once. It is three, as for narrow vectors. Bursts still cost more than they did: rows within about 1% of a cell's squared
radius of each other cannot be told apart, and up to 16,384 are read, until compaction gives them cells of their own.

## Narrow vectors are as they were

The change begins at a padded width of 512. Only 768 was measured, and the threshold is a judgement: the signs' error grows as vectors
narrow, while the memory to be saved shrinks. At 128 dimensions, five alternating runs before and after gave the same bytes, recall and
counts, and 93.8 to 95.4 µs a search against 93.0 to 94.5.

## Regions and loads

Seals, backlogs, merges and the rows rerouted during a compaction were already bounded in bytes. Regions were not. At 768 dimensions
one is up to 197 MB and may double before it is compacted, and three such jobs at once took an index node to 2.0 GB, or 3.2 beside a bulk load's seals. That
fits 4 GB a core, and smaller regions would make the views larger, which is the first thing to break at 4 billion rows. So regions stay as they are
up to 819 dimensions, and beyond that stop at 200 MB.

The load of 10,000 rows a second was 31 MB/s, which is no slower than narrow rows were in bytes. It is bound by rewriting: a young collection
of wide rows has a sixth as many regions for its bytes, and waves are sized by regions. On one busy machine a million rows loaded at 11,000 a second
and were written six times over. With the [larger waves](../handoff/bulk-load.md), a million and a half loaded at 23,000, on more cores.

## On real machines

Three query nodes of one core and 4.2 GB held 6.6M rows, growing to 8.4M: 13 to 19 GB of originals each. [Capacity](../../docs/capacity.md) has the costs. The load took 581 s, with most machines about half
busy. A node took 375 resident bytes a row, and the page cache, an eighth the size of the originals, still answered half the reads, because queries are uneven. A visit read 19 originals and not 14, presumably because gateways ask for spare rows.
**Searching from disk was never the trouble.** Without compaction the strong p99 was 15 ms at 600 queries a second, 23 at 900 and 141 at 1,200. Compaction was, three times over.

**1. It did not give way** ([summary](../performance/scaling/768-dimensions-before.txt)). Asked to compact everything at 600 a second, the cluster failed 6% of its searches. A query node's core was full, though its process used 38%. The rest went on the tunnel, writeback and the host, for loading
100 MB/s and lending about as much. Three things were still counted as if rows were narrow, and `38edadd` mends them.

- Compaction trickles above 20,000 probes a second a node. A wide probe costs several narrow ones, and this load was just at the line.
- It borrows rows from query nodes when replaying the keys would cost more. Keys are a sixth as large a share of wide rows.
- A loader takes turns with searches by its own time, which leaves out the kernel's. A searched node now loads wide outputs at 40 MB/s for every two cores.

The [next run](../performance/scaling/768-dimensions.txt), at 900 a second, met every limit of latency and recall over nine minutes, with a p99 of 65 ms. No region fell due in its first four, so we asked for a compaction of everything then, which took the
bytes written to 7.8 for each inserted, a little over a soak's. Five of its 20 s intervals were over the limit, and it missed the condition that memory be flat.

**2. Huge pages.** The kernel's count of stalls for defragmenting memory jumped every five seconds, which is when a node [gathers its heap](../../internal/node/huge_linux.go). With the page cache
filling the machine, a trace showed that taking 135 to 300 ms. A query node now spends at most a two-thousandth of its time on it (`fd2fa44`).

**3. The ration had no brake.** The [last run](../performance/scaling/768-dimensions-falling-behind.txt) compacted from its start, at 11 bytes for each inserted. For five minutes p99 was mostly 40 to 70 ms. Then the fullest node, which was loading about
as much as its ration allowed, fell behind. It never again had a view whole, so the floor stood still, every node kept its old regions and the logs were not trimmed. Disks went from 19 to 25 GB, and p99 to 600 ms:
**122 ms over the window, a miss**, though no call failed and no row was lost. The mistake was to slow the consumer and not tell the producer. The planner now starts no compaction of wide rows for an owner that is still loading two (`97b7d98`).

That cause is read from the counters, and **the mend has run only on one busy machine**, with 1.2M rows at 500 queries a second, once each way. Without it 25 jobs finished in 30 s, and half a minute later nodes still lacked
regions of their view. With it 18 took a minute, and no sample found a region missing. The machine was far busier for the first, so their p99s, 97 and 8 ms, prove little. A first try of the second lost its writes to the machine's full disk.

## Not done

- No fault was injected during these runs, apart from killing and restarting everything between them. The model test has a wide collection; the fault suite does not.
- Every node visited reads at least k originals. On hundreds of nodes that is hundreds of reads a query, where a second round trip for the merged result would need 15. [Later work](wide-searches.md) dealt with this point and the next.
- A search for more than about 200 rows reads too much for a quick worker, and goes to the slow queue.
