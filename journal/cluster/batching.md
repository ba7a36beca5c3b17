# What a query costs apart from routing and scanning

The delays described here now apply [only when processors are scarce](waiting-under-pressure.md), or [clients have latency to spare](batching-for-open-loops.md).

We had to cut the CPU of a query by about 40%. This entry covers everything but the search itself: packets, wake-ups, gRPC and the
garbage collector. **The changes below saved 3 to 4% at 5,000 queries/s on six cores, and 11 to 13% at 2,000.** We had hoped for more.

All runs were on one 8-core EPYC virtual machine, with the server on six cores, the standard workload and 2M rows unless we say otherwise.
They did not sample recall, since no change affects an answer. The benchmark's other checks of each answer were on. Nothing here was measured across a real network.

## The profile

At 407823f and 4,500 queries/s under `tidewater up`, a query took 1.03 ms. A profile of the whole machine, kernel included, was flat.

| Part | Share |
|---|---|
| The kernel, in all processes | 21% |
| Go's scheduler, and its monitor thread | 5%, and 2.5% |
| Allocation, and collection | 6%, and 3% |
| gRPC's reader and writer, with their system calls | 7% |
| Decoding requests, and encoding and queueing replies | 3% |
| Stream nodes, of which writing and syncing the log | 9.5%, and 2% |

The rows overlap. On twelve machines with every role, the Fast lane carried only 1.25 frames in each write. The transport had been tuned on
one link at a time, which is why we had not seen that its linger gathers almost nothing once calls are spread over many peers.

## Measuring small gains

The same build varied by 15% from one run to another, as the host's other work came and went. Two of our first runs suggested that the flush clock described
below saved 7%, and we believed that for a while. So we gave a trial build a switch for each change, had every process take the variants in turn for 250 ms each by the wall
clock, and read the processes' CPU clocks at each turn. Each figure has 9 or 10 s of such turns. The first pair of columns is `tidewater up` without its index nodes.
The second is four nodes with every role on the same six cores, with 1M rows and two shards. Both took 4,500 queries/s. The packets include the clients'.

| Variant | Cores | Packets/s | Cores, every role | Packets/s |
|---|---|---|---|---|
| Each link lingers for up to 3 ms, as before | 4.12 | 18,400 | 4.89 | 22,500 |
| Each link lingers for 1 ms | 4.10 | 20,100 | | |
| That, and a flush clock of 4 ms | 4.07 | 15,700 | 4.80 | 19,600 |
| Those, and shared connections | | | 4.71 | 18,800 |
| Those, and direct system calls | 3.95 | 16,100 | 4.64 | 18,800 |
| Those, and paced reads from clients (**kept**) | 3.87 | 15,100 | 4.70 | 18,300 |
| In place of paced reads: paced writes to clients | 3.94 | 13,800 | | |
| In place of paced reads: barriers wait for the clock too | 4.00 | 16,000 | | |
| In place of paced reads: a clock of 8 ms | 3.94 | 14,700 | | |

## What we changed

**One flush clock for a busy node** (c09c8f3). Calls and replies on the Fast lane [wait](../../internal/net/transport/coalesce.go) for the next multiple of 4 ms, and all connections are
written together. Barriers, feeds and Raft's messages never wait for it, and on a busy node they now linger for 1 ms instead of up to 3. A node is busy when 200 calls a second queue
behind another, which a lone caller never causes. We first deleted the longer linger altogether. That raised the cost of 150 idle collections from about 1.8 cores to 2.0, so it remains for nodes that are not busy.

**Shared connections** (6baa21a). Two busy nodes that call each other use one connection, so one packet carries both calls and replies. A barrier may now wait behind a large reply on it.

**Direct system calls** (c3a80f2). Small reads and writes on non-blocking sockets [bypass](../../internal/net/socket/socket.go) the scheduler's bookkeeping, and so do not wake the monitor thread.
The Bulk and Late lanes, which start long computations, keep the ordinary calls, because the monitor is also what preempts those. Connections with TLS gain nothing yet.
A client's connection now keeps a 32 KB read buffer, which gRPC pools only for a bare socket.

**Paced reads** (c3a80f2). A busy gateway reads its clients' connections once in each period of the clock, half a period before the flush. This saved 2% with separate roles, where the trial read at the moment of the flush,
and cost 1% with every role, which is near the noise. It is the change that we are least sure of.

**Ballast for gateways** (314fbab). A gateway was meant to have 128 MiB of room for each core, but its heap could at most double, and only about 50 MB was live. Collection and write barriers fell from 28 µs a query to 13,
and a gateway under load grew from about 130 MB to 280. We first raised the percentage to 600 instead (efb7329). `TestNoCallerStopsTheOthers` then failed, at 1,054 MB against its limit of 1,000, because
a percentage that suits a small heap also multiplies a burst of large requests. A node that is still allocating is also no longer taken for an idle one and made to return its pages.

**Huge pages, a little at a time** (b281237). With the larger heap, three runs of five had a p99 of 50 to 190 ms. The kernel's samples showed a gateway spending up to 0.3 s in one call that gathered huge pages.
Query nodes had met this before, and rested for 2,000 times as long afterwards. A machine with every role counts as a query node, so it would rarely have gathered at all.
Every node now gathers 16 MiB at a time and rests for 20 times as long, which replaces both rules. We have not measured what that gains on a large heap.

**Less copying.** Feeds and write requests are decoded in place, and a strong search no longer starts a goroutine to wait for its barrier (e2d85a7). A search's calls are encoded in a reused buffer. None of these was timed alone.
Decoding a call of 200 cells fell from 2.1 µs to 1.0 in `BenchmarkDecodeReadSealed`.

## All together

This compares d0b58c3 with the same commit plus these changes, apart from the reused buffer, the cell decoder and the restored linger. That build also had the aligned ticks described below.

| | CPU a query before, ms | After | Bounded p50/p99 before, ms | After | Strong p99 before | After |
|---|---|---|---|---|---|---|
| 5,000 queries/s, alternately, 20 s each | 0.894 | 0.857 | 9.9/73 | 11.4/52 | 85 | 56 |
| | 0.847 | 0.820 | 6.4/40 | 10.3/38 | 46 | 41 |
| | 0.889 | 0.860 | 7.2/50 | 10.5/44 | 56 | 49 |
| Both at once on the same cores, 2,000 each | 1.291 | 1.125 | 5.0/37 | 9.9/49 | 45 | 50 |
| | 1.341 | 1.193 | 7.0/63 | 12.1/58 | 68 | 64 |

The price is 1.5 to 5 ms on the median of a busy node, and we expect about 4 ms more for each further round of a search. A few clients in closed loops will get fewer answers a second for it.

## Tried, and not kept

- **Profile-guided optimisation.** Side by side with the plain build it saved 2.9% and 0.6%, and nothing on gateways, with a profile from a few commits earlier. It compiles every dependency again, which took 197 s of CPU,
  or an estimated minute and a half on two cores.
- **Longer commit rounds.** With 20 ms at the leader and 10 at the gateway, stream nodes fell from 0.109 ms a query to 0.081, which is 3% of the whole. The strong median and p99 both rose by 11 ms, and that p99 is what limits the rate.
- **Suppressing wake-ups between paced reads** with `SO_RCVLOWAT` showed no gain.
- **Aligned ticks for idle collections.** With every replica's ticks and every collection's probes on whole multiples of their periods, 150 idle collections took 1.44 and 1.47 cores, against 1.76 and 1.85.
  Either half alone swaps the order of two replies in the simulator's story `late-insert.txt`, though not their outcomes. We left the story as it is and dropped the change. So idle collections cost what they did: 1.85 cores after, against 1.87 before.
- **Rarer idle ticks** would save syncs, but an idle snapshot would then be older than a short staleness bound. We did not build that.
- **Hand-written protobuf code** could save at most the 2% that searches spend there, and was not built either.

## A failure of `slow-query-node`

The scenario failed once on the finished changes, with a strong p99 of 98 ms against 80 while a query node was starved of CPU. Inserts and deletes, which use no query node, took 115 and 119 ms in the same
ten seconds, and bounded searches 7. Eighteen log syncs took over 64 ms in that window and none in the other three, and we were running the model test on the same disk. We infer that the disk was the cause, and did not run it again.
