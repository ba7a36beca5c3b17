# From one machine to fifty

The target is 300 million rows and 25,000 queries a second, and [that run](full-load.md) came later. This is the climb
before it: 10M rows on 16 machines, then 40M on 35, grown under way to 48. The raw summaries are in
[scaling/](scaling). The machines were small virtual ones (AMD EPYC, 4 GiB a core) on shared hosts,
joined by tunnels that use their own cores. Opening a connection took 3.5 to 8 ms at the median and up
to 24, and some machines lost a fifth of their time to other guests. The first cluster's runs shared
an object store with the second's bulk load. Each figure is one run, of two minutes at most.

| | 16 machines | 48 machines |
|---|---|---|
| Rows | 10 to 11M | 42 to 44M |
| Cores: query, gateway, stream, index, meta | 6 × 1, 2 × 4, 3 × 2, 2 × 2, 3 × 1 = 27 | 30 × 1, 6 × 4, 4 × 4, 5 × 4, 3 × 1 = 93 |
| Highest rate inside the latency limits | 3,000/s: 111 a core | None: at 3,500/s, p99 is 0.11 s strong |
| Highest rate answered, of those tried | 5,500/s, p99 0.4 to 0.5 s | 8,000/s: 86 a core, p99 0.19 to 0.25 s |
| Process time a query, at that rate | 1.5 ms | 3.1 ms |
| Machines visited a query | 2.7 to 3.7 | 8 to 11 |
| Load | 53,000 rows/s | 67,000, and 87,000 for the last 17M |
| Restart everything, after `kill -9` | 58 s | 54 to 69 s |

Each window was too short for a compaction to fall due, so **no run met all the standard conditions**.
One large machine does several times as much a core. Index nodes, sized for the load, were idle
afterwards, and messages take most of the rest.

## The bottlenecks, in the order they appeared

**1. The object store did not exclude.** `check-store` was written as a formality, and failed in
seconds: two of six racing put-if-absent calls won. Through one S3 server it passed. All of SeaweedFS's
S3 servers had advertised the same address, so its master told only one how to lock an object, and the
others locked another way. With `-ip` set, 2,000 races across three servers had one winner each. Only
single puts were raced: ledger records are far below the size that goes in parts.

**2. One request is slow, and they were made one at a time.** The first load ran at 23,000 rows/s with
every processor idle. A request moved 50 MB/s up and 90 down, and a small one took 8 to 25 ms. Large
objects now go in parts (160 and 300 MB/s), and readers fetch ahead. With
[waves of cuts](../handoff/bulk-load.md), which arrived at the same time, that gave 41,000.

**3. The store's processors.** Loading moves each row through the store about a dozen times, and three
2-core servers managed 300 MB/s between them. Five of 8 cores gave 53,000 rows/s. Those used under half
their cores, so more and smaller ones should do better. SeaweedFS also serves part of a chunk in
256 KB requests, one after another, which makes range reads slow under load.

**4. A wave waits for its first job,** which read dozens of remnants in turn, while compactions made
500 requests a second to replay key lists. Reading together, and borrowing rows from their owners
sooner, took the second cluster from about 55,000 rows/s to 87,000. The collection was growing
meanwhile, which helps by itself. It is still bound by waiting: index nodes used a quarter of their
cores. Compaction ran for about three minutes more, and searches sent during it had a p99 of 0.4 s or worse.

**5. Every node read every view.** This one was arithmetic: 1,000 nodes would make 5,000 requests a
second, and each decode a megabyte every two. Query nodes now get their share from a meta node. The
first version **lost rows**: a node that was loading a region for a move did not find it in its share,
took it for a compaction's output, and skipped its new rows. The model test passed the one time that
it was run, and the fault suite caught it (b3fd9f4). The second cluster was loaded and grown with
that bug. Its coordinator refused 183 compactions whose counts differed, and recall was 0.94 while the
tuner claimed 0.955. We suspected the dropping of weak owners, and then the tuner's reference. After a
restart with the fix recall was 0.96, and no more were refused. Rows lost for good were not counted.

**6. A strong query waited twice.** Its barrier takes 26 ms here, and the search 12. They now overlap,
and the strong p99 at 3,000/s fell from 82 to 70 ms. The same change shortened the half second for
which a node was shunned after 20 ms of silence, which on this network is only a hiccup.

**7. Messages.** On 30 query nodes a search visits ten. Spread over six gateways, that is under two
calls to a packet, and at 8,000/s the machines were 60 to 90% busy, a third of it in the tunnels.
Writes never touch a query node and were as slow as searches, so the tail is probably the gateways'.
Two remedies were built, and neither paid at this size:

| At 8,000/s | Visits | Cells probed | Cores busy | Bounded p99 |
|---|---|---|---|---|
| As it is | 10.8 | | 24.9 | 215 ms |
| Weak owners left out (483e9d9, removed in 706280c) | 5.9 to 6.8 | 340 | 25.5 | 173 to 182 ms |
| Longer lingering with many links (9467ab6, removed in 090fbc1) | 9.9 | 255 | 24.6 | 186 ms |

The first saves far more visits than the commit that removed it says, which was written from a
misread figure. It should be tried again on hundreds of nodes, where visits dominate, and there the
tuner's reference must not leave anybody out. It was, and [has been kept](full-load.md#weak-owners). It was put back for that reason in 7c57571, and is
[thrift.go](../../internal/cluster/reader/prune.go).

## Faults under load

At 4,000/s on 48 machines, with `tidewater check` beside it, the leader of two shards was paused for
10 s, and a query node was killed and started empty. No call failed and every promise held. Strong
queries and writes stalled for 0.5 to 0.65 s. The empty node was ready in 14 s. The p99 over the whole
window was 128 ms strong and 83 bounded, and the quiet intervals were over the limit too. Seen from
outside, the median machine used 65% of its processor and 57% of its memory. On 16 machines the same
faults met only the checker's load, because the benchmark was still waiting for quiet. They held too.

## The benchmark in parts

Parts could have written files for a later merge. But recall needs every part's samples to meet every
part's rows, and machines share no folder. So they pool what they know over one connection each, as
they go. The price is that one part's death ends the run. A part checks its own keys in every answer
it gets, and all keys only in the samples. Its takedown and freshness queries aim at its own writes.

## What remained before 300 million

- The load was three times too slow. It now [overlaps its waves](../handoff/bulk-load.md#on-real-machines).
- Larger query nodes and gateways were a guess, and [a good one](../cluster/tails.md).
- The barrier took half of a strong query's 80 ms. Most of that was [the machines' clocks](full-load.md).
- The meta nodes sent regions × nodes bytes for each view, every node watched every member, and every
  query node read every changed key from the store. All three have since been [mended](../cluster/thousand-nodes.md).
- Scoring recall took an hour of processor time at 300M. It has since [become cheaper](benchmark.md#recall).
