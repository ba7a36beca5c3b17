# Queries a core, in a steady state

Short windows at 10M rows reached 750 queries/s a core, and long runs missed the p99. The goal was 1,000. It was not reached:
[the figures](#a-steady-state-side-by-side) are about a tenth less CPU a query, and a truer idea of what a steady state costs.
In that state neither 625 nor 700 a core met the p99 at first. After [more work](#why-the-tail-rose-with-cores-to-spare), 725 did.

Profiles and small trials are from a shared Xeon whose load average was 20 to 70, at 7M rows and 5,000 queries/s. Two gateways under one load
made a fair test there, since whatever disturbed one disturbed the other. Whole runs are from EPYC machines that ran nothing else, on shared hosts.

## The profile was flat

No function had more than 5% of a gateway, and on a query node only the scan did. So we looked for costs that are spread over everything.

**The monitor thread.** The kernel's accounts, thread by thread, showed one thread of every node waking 2,300 to 5,500 times a second. It was Go's
monitor, which naps for 20 µs at a time after each spell of idleness, and which Go's own profiles do not show. It took 124 ms of each second on a gateway,
78 on a query node and 47 on a shard's leader: a tenth, a tenth and a fifth of their CPU. With a timer slack of 1 ms it took 25, 22 and 14. A thread may set only its own slack, so
a node sets it and then starts its program again. We chose 0.5 ms, since every other timer is late by as much. The gain shrinks as the cores fill up: at a
load average of 90, with this and huge pages both, we could measure none on a gateway.

**Huge pages for the heap.** Gathering one gateway's heap into huge pages took it from 2% dearer than the other to 8% cheaper. Gathering all of it also
took it from 231 MB to 617, so only stretches that are resident anyway are gathered. This brought a bug. On a query node whose page cache filled the memory,
each gathering took 135 to 300 ms and set the p99; our machines had memory to spare, and it was found on smaller ones. Query nodes now back off. Gateways do not.

**Selection.** Under AVX2, counting and listing the values below a limit was 6% of the whole cluster. Taking four registers at once made the one twice as fast, and
the other over three times when few values pass. A table in place of `PEXT`, tried first, gained nothing alone.

**The tuner took fright.** We widened its window to narrow its margin, and its test failed from *more* overshoot. Its alarm for harder queries was going off by chance, once in 3,000
samples, and each time it forgot all it knew. In its model:

| Window | Alarm, in standard errors | False alarms in 40,000 | Mean effort | Samples to notice twice the hardness: median, worst of ten |
|---|---|---|---|---|
| 512 | 3.5 | 14 | 12.6 | 22, 40 |
| 512 | 4.5 | 1 | 12.1 | 30, 267 |
| **1,024** | **4.5** | 2 | 11.8 | 35, 255 |
| 2,048 | 4.5 | 1 | 11.5 | 62, 188 |

We left the margin alone, so recall still runs a point above its target.

## What a steady state is

We had thought that compactions fell due together, in a wave that pacing would spread. But under the standard workload each inserted row is rewritten two or three
times, and that starts only some five minutes after a load. Three windows of 110 s on one collection rewrote 3, 21 and 68 regions, and the last is by estimate 2.5 rows for each one inserted. The
"wave" is the steady state, and the calm before it is what short windows measure. A query cost 24% more in the third window than in the first. Under a third of that
was index nodes. Most was on query nodes, which load the outputs, and meanwhile search cells that have grown and drifted.

**Compaction's cost** was four fifths eviction, which routed every row through the whole table. Now the 256 cells around each centre are found once, and its rows are scored against those.
From `BenchmarkChurn`, at 2M rows growing to 3.5M:

| | Loaded | First third | Second | Last |
|---|---|---|---|---|
| Jobs' µs a row, before and after | 29, 19 | 12, 11 | 48, 31 | 46, 35 |
| Recall at effort 70 | 0.970, 0.969 | 0.954, 0.957 | 0.931, 0.930 | 0.927, 0.920 |

The last pair differs by less than two fresh clusterings of the same rows did (0.919 and 0.931). But a shrunken run also ended lower, 0.858 against 0.867, so there may be a small loss.

**Bursts.** In steps of 100 ms, searches took a level 3.7 cores, and everything else 1.2 on average but 3.5 at its peaks: every query node applies a delta at the same moment, and loads a compaction's output.
Nodes of two to four cores now pause for longer while searches keep coming. With the tuner's change and one to the growing side, that took the bounded p99 at 6,400 queries/s from 69 ms to 53, in one run.

**The writes' p99** missed when the queries' did not, and in two clusters on one disk at the same moments. Query nodes never sync their originals, so the kernel wrote
them all at once every half minute. Beside a model of that, 800 MB in 100 files, a log's slowest sync took 173 and 199 ms; with each write sent on at once, 7 and 16. Query nodes now do that,
and in the two steady-state runs that followed the deletes' p99 was 66 and 68 ms, where it had been 435.

## A map that never shrank

The comparison showed that memory had risen, and gateways were at 550 MB each. We suspected the huge pages. It was the history of keys above the frontier: it grows to a bulk load's backlog, which is now
allowed to be longer, and a Go map never gives room back. It is now copied once it is an eighth full. After a load of 2M rows, gateways went from 364 and 360 MB to 118 and 141. Index nodes
still held 3 GB between them half a minute after that load, and 0.5 to 0.8 GB some minutes after larger ones.

## Past saturation

Throughput still falls: with 7,200 offered a cluster answered 6,641, and then with 8,000 offered, 3,332. Writes are never shed and grow with the load offered, a refusal costs its gRPC call,
and that second window was also the one in which compaction reached its full rate. We [mended it later](../cluster/overload.md#all-roles-on-the-same-cores).

## Why the tail rose with cores to spare

We suspected the index nodes. But at 5,600 queries/s, two rewrites in ten seconds were enough to double the bounded p99, with three cores idle.
So we aged a collection to 11M rows, kept a copy to start each trial from, and ran it at 7,600 on the Xeon, whose other cores were busy.
We read every thread's running and waiting time each 100 ms, and took Go's execution traces.

The machine had a core to spare, but **the query nodes did not**. `tidewater up` gave each two processors. Searches used 0.85 of a core on each, and during a compaction
1.5 to 1.7 were running, with the rest of the two waiting in the kernel's queues.

| In a query node's trace of 6 s | Change |
|---|---|
| A delta, a load and a closing each paced itself to a third of a core, knowing nothing of the others. Loans had no pacing: we had counted on the round trips between pages, which loopback lacks | All upkeep [takes turns](../../internal/role/query/sealed/pace.go) from one timetable, which leaves searches two thirds of the node |
| 49 collections, marking for 22% of the time. The heap is small on purpose, and each page lent or loaded was fresh garbage | Pages and base files reuse their memory. Garbage fell from 62 MB/s to 37, in one sample each |
| A worker with a backlog never blocked, so Go left it running for 20 ms, and replies waited up to 68 ms to be written. Gateways then hedge, and visits rose from 1.5 a query to 1.9 | It yields each millisecond |
| Adding and removing keys waited for memory, one at a time | Prefetching 32 took a pair from 360-440 ns to 180-190 |

With these, query nodes took 0.40 ms a query against 0.47, and the strong p99 was 74 ms where the cluster had collapsed. That is one run each, and other
programs strayed onto the cores during the worse one. We did not measure the four apart.

**A third processor** for each query node made no difference there: 79 ms, and 5% more CPU. On an EPYC with three clusters side by side at 6,000 queries/s, the minute's
strong p99 was 158 ms with it and 908 without, for the same CPU. That is one run too, but it agrees with the trace, and we kept it. In the same run 61fcf09 never
recovered from its load: it visited 2.2 nodes a query, against 1.5, and failed calls to the end. At 6,800 all three did.

[Side by side in a steady state](#a-steady-state-side-by-side), the rate that passes went from 600 a core to 725, for only 3% less CPU at the same rate. Part of that
may be owed to other changes between the two, such as the gateways' slower hedging. The p99 now goes when about 7.3 cores of 8 are busy, where it went at about 6.5, so further gains
must come from CPU. Compaction offers little: an index node is 8% of the whole, and no part of it is over a sixth of that. The new build also made more regions, and wrote a tenth more. We do not know why.

One fault scenario, `regions-reshape`, failed once with these changes, at a load average of 287. We had filtered its output, and lost the assertion. Its saved history keeps every promise, and
its logs show that regions hardly merged, so it was probably the floor of ten merges, which has been missed at such loads before. We then spared a region's first page its wait for a turn. With the same
seed at a load average of 100, the builds before and after both passed, with 93 and 113 merges.

## Not tried

- **Idle priority for compaction.** A starved thread that holds one of Go's processors would hold up the seals in the same process. It needs a process of its own. It may be worth one: at a niceness of 5 a job still kept a whole core while searches waited.
- **Profile-guided builds.** Every test that builds the program would compile all its dependencies again.
- **Fewer allocations.** A gateway allocates 35 KB a query, and spends about 15% on that and on collecting. No site is over 9% of it, and a quarter is gRPC's.
- **Short codes for growing rows.** They would matter with a long backlog, and are about 1% otherwise.
- **Rewriting hot regions sooner.** A fresh region gives the same recall from about half the rows. Now that a rewrite is cheaper, this is where we would look next.

The two sections below are the measurements of that time, on AMD EPYC Milan unless stated. [Later ones](one-machine.md) supersede them.

## Longer runs

80ac686 ran for 240 to 330 s on 6 cores of quiet 8-core EPYC virtual machines with AVX-512, from 10M rows.
All three missed the query p99.

| Queries/s | A core | Mean rows | p99 ms: strong, bounded, delete | Recall | CPU ms a query | Outcome |
|---|---|---|---|---|---|---|
| 6,500 | 1,080 | 11.5M | 136, 134, 106 | 0.962 | 0.73 | [too slow](earlier-results/80ac686-10m.txt) |
| 5,400 | 900 | 11.6M | 86, 82, 77 | 0.965 | 0.86 | [too slow](earlier-results/80ac686-10m-5400.txt) |
| 4,800 | 800 | 11.4M | 103, 101, 86 | 0.966 | 1.00 | [too slow](earlier-results/80ac686-10m-4800.txt), on a slower machine |

At 6,500, for 165 s the strong p99 was 40 ms or less, with 4.2 to 4.7 cores busy. Then regions began to come due, 5.4
cores were busy, and it missed the limit in every interval. A short window would have passed at over 1,000 a core.

The same code then ran for 270 s on 8 cores of a Xeon with AVX-512, as two clusters side by side on one disk:

| Queries/s | A core | Mean rows | p99 ms: strong, bounded, delete | Recall | Regions rewritten | Outcome |
|---|---|---|---|---|---|---|
| 5,600 | **700** | 11.4M | 36, 26, 118 | 0.965 | 14 | [pass](earlier-results/80ac686-10m-5600.txt) |
| 4,400 | 550 | 11.1M | 28, 17, 240 | 0.962 | 78 | [writes too slow](earlier-results/80ac686-10m-4400.txt) |

The second's writes stalled for 200 to 500 ms in four intervals, while its queries did not. We suspect syncs
waiting on the shared disk, and did not confirm it. The baseline has had no long run.

    scripts/tidewater-run.sh 8 --rows 10000000 --rate 5600 --duration 270s --interval 15s --skip-compaction

## A steady state, side by side

Compaction reaches its full rate, two or three rewrites of each row inserted, only some five minutes after a load, and a query
then costs about a quarter more. So these windows were 180 s, after 240 s of the same load. **8bc1ae8 met every condition at 725 queries/s
a core, in both tries, and 61fcf09 at 600.** The two ran side by side, on a machine with nothing else to do, and changed cores after each round.
Each began every round from a copy of its own freshly loaded collection, and all had one seed.

| Round | Commit | Queries/s | A core | Rows | p99 ms: strong, bounded, delete | Recall | CPU ms a query | Regions rewritten | Outcome |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 61fcf09 | 5,400 | 675 | 10.4M | 143, 141, 76 | 0.955 | 1.23 | 102 | too slow |
| | 8bc1ae8 | 5,400 | **675** | 10.4M | 43, 36, 54 | 0.957 | 1.19 | 120 | pass |
| 2 | 61fcf09 | 4,800 | **600** | 10.1M | 43, 40, 45 | 0.962 | 1.25 | 103 | pass |
| | 8bc1ae8 | 5,800 | **725** | 10.6M | 45, 39, 58 | 0.957 | 1.12 | 112 | pass |
| 3 | 61fcf09 | 5,200 | 650 | 10.3M | 100, 96, 72 | 0.961 | 1.24 | 101 | too slow |
| | 8bc1ae8 | 6,200 | 775 | 10.8M | 134, 126, 112 | 0.956 | 1.15 | 125 | too slow, and failed calls while warming up |
| 4 | 61fcf09 | 4,600 | **575** | 10.0M | 50, 47, 53 | 0.962 | 1.36 | 82 | pass |
| | 8bc1ae8 | 5,800 | **725** | 10.6M | 68, 62, 80 | 0.960 | 1.23 | 106 | pass |

At 725 it held 557 to 571 bytes of memory a live row, and 1,930 of disk. There is little to spare: in round 4 the host was busier, 7.1 cores
were in use, and the last half-minute's strong p99 was 82 ms. [The gain](#why-the-tail-rose-with-cores-to-spare) is mostly in the
tail. At the same rate 8bc1ae8 took 3% less CPU and 2% more memory, and wrote 6.3 bytes to the store for each inserted, against 5.7.
Revocable leases, detours, view differences and owners' digests all came between the two, and no cost of theirs shows: gateways took 445 µs a query
against 463, and stream nodes 81 against 79. Refusing calls at a gateway's door, 5a80621, came later.

Other runs did worse. 97b7d98 had a strong p99 of 96 ms at 700 a core, and 164 at 625. With three clusters on the machine, and a load that had not
settled, none passed at 750 from 9M rows: 61fcf09 failed calls throughout, and a build like 8bc1ae8 had 158 ms.

    scripts/tidewater-run.sh 8 --rows 7500000 --skip-compaction --max-wait 60s --rate 5800 --warm-up 240s --duration 180s
