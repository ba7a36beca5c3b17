# Every role on every machine, and the cost of a query

With a machine for each role, the full load left three quarters of its cores idle. Identical machines pool that headroom, but seven of
8 cores, at 5685f9e, missed the strong p99 when only half busy. This entry says why, what we changed, and what each change gained.
No earlier test or benchmark ran several roles in one process under load, which is why none of this had been seen.

## Where the time goes

These profiles are of d021770 at 1M rows, on four pinned cores of a shared EPYC, just past saturation.
Under `tidewater up`, gateways took 48% of the CPU, query nodes 37%, stream nodes 10% and index nodes 3%.

| Part of a gateway | Share |
|---|---|
| Searching the growing rows | 21%, and 16% of the whole process when it runs every role |
| gRPC's reader and writer, decoding requests and sending replies | 20% |
| Allocation and collection, wherever they occur | 15% |
| Routing a query | 9% |
| Tagging inserts | 7% |
| Calling query nodes | 7% |

The journal had put the growing rows at about 1%. That was at a lower rate on a larger collection: their cost for each query rises with the
rate of inserts, and with the fraction of cells probed.

## What we changed

**Calls within a process use no socket.** A node used to dial itself, and paid for system calls, checksums and up to 3 ms of batching each way.
Now a [call](../../internal/net/transport/local.go) runs its handler on the caller's goroutine. One-way messages keep a queue, because the state machines send them while holding locks.
The body is still encoded and copied, so each role has one code path. A gateway also counts its own query node at half the price of another.

**Compaction has low-priority threads and processors of its own.** Go has no priorities, preempts only after 10 ms, and polls the network only that often while
all its processors are busy. A node may run as many compactions as it has cores, and the low priority of index nodes applied only if that was their sole role.
[`cpu.Background`](../../internal/base/cpu/cpu.go) locks each compaction or merge to a thread of niceness 5, and raises GOMAXPROCS by one while it runs. We preferred that to pauses inside
k-means, which every new loop would have to remember, and to a child process, which would need an address and a supervisor. Under a CPU quota in place of whole cores, the extra threads may get the process throttled.

**Growing rows have byte codes.** Nearly all of that search was waiting for the float32 vectors of rows that were too far away. A [code](../../internal/storage/growing/codes.go) of a byte for each dimension bounds
the distance from below, so the vector is read only for the few rows that might matter, and answers do not change. A mirror that is being searched takes about a quarter more memory.
In a second profile, at 4,500 queries/s in place of 5,400, the growing side was 11% of a gateway. The bound is loose for data that lies far from the origin, which then gains nothing.

**Less garbage in a search.** The route's buffer is reused, and the nodes' sorted hits are merged instead of being concatenated and sorted. The two were 15% of the bytes allocated. We did not time this alone.

## Past saturation

Three nodes of four cores on one otherwise idle 32-core EPYC virtual machine, two such clusters side by side, 2M rows. We meant 14,000 queries/s to be half load, but it saturated them, so these
runs show capacity and not the p99. Each is 40 s. The waits are from 2 s of Go's execution trace on one node, and count from when a goroutine became runnable, so they leave out late polls of the network.

| Build | CPU for a query answered, ms | Calls refused, thousands | p99 wait of Raft's loop, ms | Of the links' readers, ms |
|---|---|---|---|---|
| 417eb5d | 1.37, 1.16 | 260, 182 | 13, 18 | 16, 13 |
| Local calls, codes and less garbage | 1.10, 1.03 | 156, 127 | 10, 10 | 14, 6 |
| Those, preferring the local query node | 1.15, 1.03 | 178, 121 | 13, 12 | 9, 10 |
| Those, with background compaction (**kept**) | 1.35, 1.04 | 256, 126 | 15, 9 | 6, 6 |
| Preference, and two spare processors in place of background compaction | 1.14, 1.08 | 161, 138 | 25, 22 | 12, 6 |
| Preference, background compaction and two spare processors | 1.13, 1.09 | 161, 136 | 16, 16 | 6, 6 |

The first figures of 417eb5d and of the kept build are from one pair, during which the host took CPU from the machine. Their second figures are a pair too, and differ by 11%.
So the log does queue for a processor, for 10 ms or more at the p99 of each hop, and a strong query has about six hops. Spare processors were our first idea, and made that worse: the wait moves into the kernel, and CPU rises.
The preference for the local query node made no difference that these runs can show, and visits stayed at 1.8 or 1.9.

A second series, at lower rates, was spoilt by our own set-up. Three clusters shared one disk, and began at most 12 s after their loads. Every run refused calls, at 5685f9e too, and the deletes' p99 was over a second in all 18. We draw nothing from it.

## Below saturation

These are 3,000 queries/s for 20 s at 1M rows, on four pinned cores of a busy machine, with folders in memory. The builds alternated, twice. f2059d5 has other changes too, and it compacted
three or four regions in each window, where 5685f9e compacted none.

| | CPU a query at 5685f9e, ms | At f2059d5 | Strong p99 at 5685f9e, ms | At f2059d5 |
|---|---|---|---|---|
| `tidewater up` | 0.83, 0.77 | 0.75, 0.87 | 19, 20 | 18, 20 |
| Three nodes with every role | 0.78, 0.66 | 0.78, 0.71 | 39, 23 | 21, 21 |

They show no difference beyond the noise. With every role, visits rose from 1.4 to 1.7 a query, probably from the preference for the local node, which should be tried again on a real network.
We have not measured the highest passing rate at 10M rows, nor repeated the run on seven machines.

## Failures of `slow-machine`

The scenario failed three times while we tested these changes, for two reasons. Neither lay in the changes, and each needs a coincidence.

- Twice a lossy machine handed over its leads late, after 2.6 and 2.8 s, and its gateway then held up deletes beyond the 3 s allowed. [Slow nodes](../log/slow-nodes.md) has the fixes.
  The time to notice 5% loss is still random, and can itself exceed 3 s.
- With one machine 300 ms away, four strong searches took 420 ms. Each was sent within 10 ms of a view's publication. We infer that only the slow machine had loaded that view, since one copy is enough to publish: the healthy
  copy refused, and the search waited out its 400 ms timeout on the slow one. A first attempt now tries the previous view before it turns to a node that is suspected of being slow.

`slow-gateway` also failed once, with inserts and deletes alike at 215 ms. Other work was using the disk: 241 log syncs took over 64 ms during and just after that fault. In the same run `slow-machine` failed a fourth time, on two stalls of
inserts and deletes alike, over 7 s after the leads had moved, with 33 such syncs. We ran neither again, so `slow-machine` had yet to pass with these fixes. It and `slow-gateway` later passed in [both runs of the closing check](../testing/fault-suite.md#the-fourth-closing-check), each on a machine of its own.

## Not done

[Priorities](priorities.md) and [admission](admission.md) later took up the first and last of these.

- **Scans can still hold every processor.** Only compactions and merges run in the background. Seals, the loading of regions and slow reads pace themselves as before.
- **Idle collections.** 150 of them took 1.3 cores on three stream nodes and 0.24 on two gateways. A fifth of a stream node's time was syncing the tick that each shard writes every 200 ms, and most of the rest was Raft's messages and wake-ups. Quiescing idle shards would remove it.
- **Admission** is still decided in several places: the API's budgets and its limit on reads, the gateway's gate, and the query nodes' queues.
