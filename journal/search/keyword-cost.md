# A keyword search takes all of a node's regions together

## The problem

At five million listings, hybrid searches should keep within the latency limits at a third of the rate that dense ones do. One [cost three to four dense ones](text-and-hybrid.md#five-million-listings).
We expected long lists of postings to be the cause. But the slowest 1% of queries take only about an eighth of the time. The usual query reads few postings, and waits for memory in each of 94 regions in turn.

## The changes to the search

The titles of `textbench` were divided into 94 regions in one process, and 3,000 queries asked for 13 rows each. Each change was turned off by itself, in turns of 100 queries.
The host slowed down from one pass to the next, so compare within a column. The old code ran beside it, in a process of its own, and found the same rows.

| CPU µs a query | First pass | Second | Third |
|---|---|---|---|
| **With every change** | 262 | 328 | 361 |
| Without searching the runs by falling bound | 300 | 365 | 415 |
| Without prefetching the terms of all the runs together | 290 | 331 | 403 |
| Without completing the rows of a lone essential list at once, with no accumulator | 318 | 367 | 514 |
| Without reading the keys of ties 16 at a time | 291 | 339 | 465 |
| Without prefetching the next run's postings | 285 | 354 | 446 |
| Without a bound in each term's entry | 313 | 400 | 454 |
| The old code, in two passes | 512 | | 640 |
| tantivy 0.27.0, for 10 rows of one segment, through its Python binding, on another core | 1,206 | 1,206 | 1,189 |

The bounds cost 6 bytes a row, 83 in place of 77. Two more changes were not timed apart: runs merge at a ratio of 16 in place of 4, so that a region has fewer, and a row's attributes are read only if they are wanted.
Our titles are short and our queries have at most three words. tantivy is made for longer texts, so this says little about those.

**What failed:** a binary search without branches, for seeking a row in a list. It took 298, 338 and 416 µs against 250, 422 and 361. The time goes on the miss, and not on the branch.

## Term counts

Every search under way used to count a term again as soon as its count expired, and a common term has a million postings. Now one search renews it, 2 s early. We found this by reading, and did not time it apart.

A stateless gateway used to forward every text search whole, because a `Finish` could not carry the query nodes' counts. In a large cluster that put them all on a few stream nodes. The replica now counts only its own rows, and the gateway adds the two.

## Five million listings under churn

    textbench -dir DIR -rows 5000000 -warm-up 7s -duration 22s hybrid@1400 dense@4200

The eight processes of a cluster shared four cores, with synced logs, and the load came from two others. Four such clusters ran at once on one machine, each from a fresh copy of the same data. Before and after were alternated three times.
Queries are drawn evenly, and not by Zipf's law. Compaction ran, but 22 s is no steady state. Each p99 is that of the worst level, whose limit is 80 ms. Writes kept within theirs wherever searches did.

| Search, a second | p99 before, ms | p99 after | CPU µs a query before, all roles | After |
|---|---|---|---|---|
| Dense, 3,000 | 32, 24, 27 | 28, 27, 27 | 945, 935, 940 | 943, 968, 947 |
| Hybrid, 1,000 | **140**, 40, 52 | 40, 29, 50 | 3,178, 3,010, 3,202 | 2,874, 2,754, 2,834 |
| Dense, 4,200 | **99**, 36, 41 | 42, 43, 76 | 787, 748, 762 | 782, 777, 805 |
| Hybrid, 1,400 | **3,384, 114, 103** | **115**, 60, **105** | 2,606, 2,523, 2,624 | 2,301, 2,300, 2,270 |
| Dense, 5,400 | No run finished | No run finished | | |
| Hybrid, 1,800 | Most calls failed, or no end | **118, 124, 178** | | 1,994, 1,942, 1,970 |

Before is e0bca3ef, and after is f3520451. Eight hybrid searches after each run had a recall of 0.96 to 1.00 against exact mode. `TestFusedRecallUnderChurn` gets 0.995 to 1.000 against brute force, at 105,000 rows.

A hybrid search now costs just under three dense ones. But at a third of the best dense rate it missed the limit in two runs of three.
On three cores of a busy host, hybrid searches at 800 a second and dense ones at 2,400 had a p99 of 79 and 26 ms in runs of 20 s, and later of 102 and 85 ms in runs of 50 s.

## What is left

The p99 hardly rises from 1,400 to 1,800 a second, so we suspect bursts and not load: after a compaction, both copies build the region's postings at once, for a quarter of a second.
We tried pacing that to a tenth of the node. On three cores of a busy host, its runs had a p99 of 215 ms at 1,000 a second and 113 at 850. The unpaced runs began with a backlog, and had 2,740 ms or failed outright.
That shows nothing either way, so it was not kept. In the same attempts, dense searches at 2,550 a second from a cold start failed and did not recover, though 2,400 had passed after a gentler start. The load generator had one core, and we did not find which side was at fault.

In a profile, the round that counts rare terms is about a tenth of both the gateway and the query nodes. Growing the stacks of each branch's new goroutine is 8% of the gateway.
