# Cheaper searches of wide vectors, and of many rows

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
