# A read replica at full size

## The problem

At [300M rows](steady-full-load.md), the walk over the growing rows took a fifth of a gateway and a third of a stream node with a read replica. Under a fifth of that was arithmetic.
Replicas also [stalled at some views](../bugs/bug-353-replicas-stall-at-a-view.md), and [two freezes of whole processes](../testing/checks-of-the-new-design.md#two-freezes-that-are-not-explained) were unexplained.

## What each change gained

`BenchmarkFullLoad/local` in cluster/readreplica feeds one replica 60,000 rows and 15,000 deletes a second for 21 s, with 1.2M cells and a view every 3 s. It finishes 3,600 searches a second, of 600 cells each.
Its processor time includes making that load. These runs had four cores to themselves on a busy machine, whose speed drifted by half, so **compare only within a group**. The builds of a group took turns or ran side by side.

| Group | Build | Search p99, ms | Longest search, ms | µs a search |
|---|---|---|---|---|
| 1 | 26a98db5 | 125, 335, 204 | 236, 452, 336 | 242, 367, 373 |
| 1 | Every view is filed ahead | 18, 19, 24 | 84, 157, 144 | 252, 313, 354 |
| 1 | And a directory of cells, and no locks on it or the mirrors | 13, 19, 44 | 127, 181, 217 | 191, 274, 296 |
| 2 | The same | 19, 20, 63 | 155, 88, 204 | 251, 288, 331 |
| 2 | And no lock on the history of keys | 36, 139, 53 | 172, 348, 255 | 272, 356, 346 |
| 3 | The same | 52, 63, 34 | 202, 220, 197 | 330, 308, 334 |
| 3 | And the history is resized while searches go on | 9, 22, 8 | 37, 103, 54 | 341, 306, 343 |

With eight cores, as the gateways had, one run of the last build had a p99 of 1.9 ms and a longest search of 23.

**The directory.** The hash chains had been sized for a small collection, and held several cells each. Each link also missed the TLB twice, since Go's check for nil reads the start of the chunk.
A [table of regions](../../internal/storage/growing/directory.go) now leads straight to each cell's rows. That build also retags shards in parallel only when many tags are stale, which was not timed apart. The feed's p99 fell from 5 to 10 ms to 3 to 4.

**A wrong guess.** A trace showed 900 searches queued for the history's read lock, so we removed the lock. By itself that made things worse. They had been waiting for a rehash, which atomic stores made slower: up to 330 ms.
Timing each update found that in one run. Look-ups without a lock stay, though they have shown no gain of their own, since a reader that loses its processor then holds up nobody.
The first draft of the [resizing](../../internal/storage/growing/rebuild.go) forgot deletes if a large change arrived meanwhile. Reading found that before it was used, and `TestKeysThatArriveDuringARebuildAreKept` fails on it.

## On the cluster

At 272M rows and 25,000 queries a second, cb473c71 showed no stalls of replicas, and a bounded p99 of 35 to 42 ms where the earlier run had 189. It also had nine gateways in place of seven, and more cores elsewhere.
The table has µs a query, from one profile of one gateway in each run, supposing that the gateways shared the queries evenly.

| | Before | After |
|---|--:|--:|
| Walking the growing rows | 182 | 78 |
| Filing them | 55 | 45 |
| Routing first rounds; wider routes | 137; 72 | 283; 52 |
| The whole gateway | 920 | 1,080 |
| Garbage, kB | 92 | 66 |

**So a gateway is no cheaper.** Routing grew by more than we saved, and each of nine gateways has fewer queries to share the feed's cost. Most of the walk is now one miss of the TLB for each extent.

Three changes were not timed. A wide second round reuses its memory. A stream node with read replicas gets a gateway's huge pages and room for garbage.
A `Finish` gives every cell the same width, since reading varints took a twentieth of such a node. That is three bytes a cell for about 3.3 to 4.3, so it saves little traffic.

| Not built | Why not |
|---|---|
| One index for all views | Building each takes 3% of a gateway and a sixth of its garbage. But a retagged row would lie in two cells, and extents would have to expire |
| Cells of a `Finish` grouped by region | A search has only a few cells in each region, so we estimate a third fewer bytes, for a sort at the gateway |
| Batches bounded by time, so that idle cores share a burst | We estimate 2 ms of the median |
| Keeping the extra processor of a long job for a while | Changing their number stopped one stream node for 34 ms in a trace, and a gateway for 4. The limiter's signals would change too |

## A lone client, and many gateways

ef1d3e8 and 092371a4 took turns three times on an idle 32-core AMD machine. `test/latency` ran against `tidewater up` on eight cores, with 500,000 rows. These are medians in ms.

| | Bounded | Strong | Insert | Delete |
|---|---|---|---|---|
| ef1d3e8, in a loop | 1.30, 1.20, 1.20 | 3.00, 2.93, 3.00 | 2.22, 2.15, 2.21 | 5.10, 5.13, 5.07 |
| Now | 0.84, 0.75, 0.78 | 1.24, 1.12, 1.00 | 1.83, 1.63, 1.28 | 1.91, 1.70, 1.54 |
| ef1d3e8, with 15 ms between calls | 1.33, 1.54, 1.61 | 3.32, 3.44, 3.22 | 2.01, 2.43, 2.19 | 3.88, 4.08, 3.94 |
| Now | 1.49, 1.13, 1.04 | 1.94, 1.62, 1.51 | 2.54, 2.31, 2.35 | 2.83, 2.45, 2.48 |

The goal was half. In a loop, strong searches and deletes meet it, and **bounded searches and inserts do not**. The gains are from [earlier work](../cluster/waiting-under-pressure.md).

The same machine then ran `tidewater bench --soak --shards 3` for 9 s, with the cluster on 28 cores. These are the deletes' p99 in ms.

| Gateways | 50,000 × 128, 2,000 queries/s | 10,000 × 768, 600 queries/s |
|---|---|---|
| 2, each with a replica | 7.0, 7.4, 8.6 | 7.5, 8.2, 7.1 |
| 2, stateless | 8.4, 10.1, 8.0 | 8.4, 7.6, 7.9 |
| 32, stateless | 9.0, 10.3, 8.6 | 7.4, 9.1, 8.6 |

By the medians, 32 gateways are 7% and 9% above two stateless ones, and 22% and 15% above two with replicas. The goal was a quarter, which two single runs at 128 dimensions exceed against the latter.
The 103 ms [seen before](../cluster/stateless-gateways.md#measurements), on four shared cores, did not recur.

## Does gathering huge pages freeze a process?

A C program gathered its own memory on a busy virtual machine, while other threads read it, faulted in new pages beside it, or called `mmap`. Each row has three runs over 160 MiB.

| One call gathers | Longest call, ms | Longest wait of the faulting thread, ms |
|---|--:|--:|
| Nothing | | 1.3, 2.5, 0.6 |
| 16 MiB, as nodes do | 131, 111, 100 | 5.6, 4.1, 5.2 |
| 2 MiB | 23, 33, 25 | 4.2, 7.3, 5.3 |
| 2 MiB, just after touching and freeing another huge page | 13, 12, 28 | 4.5, 5.0, 7.5 |

Over 1.5 GB, `mmap` waited 27 ms at most. We had expected other threads to wait for the whole call. They do not, so smaller steps gain nothing, and the heap is gathered as before.
It cannot have caused the replicas' stalls either, since stream nodes stalled too and gathered nothing then.

Nodes also gathered the program's code as they started. That is the only call on pages that processes share, and one freeze took in two processes while the other began as a node started.
Its gain had never been measured apart, so it is gone. **Neither freeze was reproduced,** so a stalled virtual processor is still as likely a cause.
