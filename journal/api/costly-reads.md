# Costly reads: cancellation, a meter and classes

## The problem

An outside test sent eight searches, each with 15,000 `like` terms, over 200,000 rows, and gave up after 2 s.
Five seconds later the query nodes were still busy with them and no other search was answered. Every node reported ready.

There were four causes.

1. Cancelling a call only forgot it at the gateway. The transport had no message for it, and a query node's
   read ran under the context of the whole process.
2. A quick worker handed a read to the slow queue after 32,768 *rows*, looked at only every 256 cells. It assumed that
   testing a row is cheap. Nothing bounded the work on one row: a pattern of 1 KB against a string of 64 KB is up to
   64 million steps, and a filter may have tens of thousands of them.
3. The slow queue was first come, first served, and a read kept its worker until it ended.
4. A filtered search read the gateway's growing rows on the caller's goroutine, with no limit, and kept its
   turn at the gateway's gate however long it took.

## Why the tests missed it

Every filter in the suite was one that an application would write. The limits on a filter were tested by showing
that a larger one is refused, never by running the largest one that is accepted. No test looked at what the
cluster did after a client had gone, because the checker judges replies, and such a call has none.

## What we did

**The transport has a cancel frame.** Registering a context for every read would have cost each search an
allocation and two map operations on every node that it visits. Instead a connection remembers the numbers of recently cancelled
calls, and only a read that proves slow asks for a context. Handlers of other kinds of call were left alone, since a
seal or a compaction is worth finishing even if its caller has been replaced.

**A filter's work is metered.** The evaluator counts operands and the bytes that it scans, and calls back about
every half millisecond, even within a row. That one callback is where a read is cancelled, leaves a quick worker,
gives up its slot or is refused as too costly. We count instead of reading the clock so that the same filter gets
the same verdict on a busy machine. The allowance grows with the rows tested, so an ordinary filter can still scan a
collection of any size. A count with 15,000 terms over 100,000 rows and no deadline was refused after 7.5 and 7.7 s in two runs.

We considered only lowering the limit on terms. It would refuse filters that are harmless on small collections, and no limit
on terms bounds the work, which depends on the length of the values.

Scalar indexes are built under a lock and extended with each delta, where no meter runs. So an operand is now indexed
only if it is small and has no pattern. Otherwise one search could have slowed the handoff for the next five seconds.

**Slow reads have classes.** One that has used [200 ms of processor time](../bugs/bug-857-small-scan-counts-as-long.md) moves to the long class, and starts again there if it has to wait,
so that a waiting read holds no memory. Filters with hundreds of terms begin there.

We thought that this was enough, and it was not. On four cores with 100,000 rows, we timed a search with one `like` term,
3 s into each of these floods. Its timeout was 3 s. Each figure is from one run.

| Flood | Slow and long classes | With the heavy class too |
|---|---|---|
| 8 searches with 15,000 terms | 0.08 s | 0.08 s |
| 300 searches with 25 terms | timed out | 0.33 s |
| 40 calls of 500 searches with 25 terms | timed out | 0.40 s |
| 40 calls of 500 exact searches | timed out | 0.12 s |
| 20 deletes with 5,000 terms | 0.10 s | 0.11 s |

Unfiltered searches and deletes by key were served throughout, in both. But hundreds of reads of up to 200 ms each stood
in the slow queue ahead of the victim. We rejected serving that queue newest first, because a batch keeps eight reads
in it and the oldest would starve until they timed out. We rejected ordering by the age of the client's call, because a younger
batch would starve an older one. The heavy class is only a second queue in front of the slow one, for reads from
batches and with complex filters, and it lets them through a few at a time.

A second wrong guess was that only evaluation is costly. A list of 90,000 values is cheap for each row, but is encoded and
decoded again for every vector and every node. During 30 calls of 2,000 searches with such a list, another client took 1.39 s to connect, search
without a filter and delete a row. Now a quick worker passes on any request over 64 KiB without decoding it, and the gateway treats a filter
of that kind as slow. The same steps took 0.02 s. In that run the five floods above gave 0.11, 0.65, 0.44, 0.11 and 0.41 s.

**On the gateway,** slow reads of growing rows share their slots round robin, every 10 ms. A search gives up its turn at
the gate as soon as it is known to be slow, or has waited half a second for a node.

One second after the callers of each flood had left, the whole cluster used 0.1 to 0.6 cores.

## What is left

Reads of over 200 ms wait behind each other, whoever sent them, and a flood of single plain scans cannot be told
from honest load. Both need quotas for each token, and today a whole application usually shares one token.
