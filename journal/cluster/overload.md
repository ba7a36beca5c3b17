# Past saturation, and the cost of waking up

## Overload

The first overloaded run did not shed load; it collapsed. Every queue was bounded, which we had
thought enough. But a search was decoded, routed and sent before it met a full queue, and the query
node then dropped it for having waited half a second. All the work was done and almost none of it
counted: 3,000 queries/s offered, 167 answered.

A gateway now lets 192 searches out at once, and the rest wait before they have cost anything. A
queue that has stood for 50 ms is served newest first, so that those answered are still fast, and a
search is refused, retryably, after a second. We preferred waiting to refusing at once because a
20 ms hiccup would otherwise fail a few hundred queries that could have met their deadline.

On six cores of an AMD EPYC virtual machine, 13,000 queries/s offered for 15 s, one run each:

| Rows | Answered a second | CPU a query | The same cluster at 6,000/s | Deletes failed |
|---|---|---|---|---|
| 2.5M | 8,114 | 0.72 ms | 0.63 ms | 0 |
| 4.5M | 10,324 | 0.57 ms | 0.58 ms | 0 |

The writes that go with 13,000 queries/s were all taken, at a p99 of 0.5 to 0.8 s.

## All roles on the same cores

The gate was not enough. Under `tidewater up` the rate answered still halved past saturation, and at three times the knee it fell to nothing.

All figures here are from four cores of a Xeon virtual machine, with the generator on four others. Each run starts from the same copy of 1M rows: 5 s at 3,000 queries/s,
a burst of 14 or 20 s of which the first 4 are left out, and 3,000 again. The generator was patched to change rate and to log every call, since its report ranks a refusal as a timeout.
Latencies are of the calls answered. The machine was shared (load average 7 to 300), and the knee moved between 7,000 and 9,000 from one run to the next, so trust only large differences.

### Where the time went

A gateway offered 8,000 queries/s, half of 16,000, spent 11% of its time on searching. A quarter went on collecting garbage, much of it scanning the stacks of
waiting calls, 15% on inserts and most of the rest on gRPC. The gate stands behind decoding and behind the wait for a snapshot, so up to 16,000 calls got that far. Go has one
queue for them and for the goroutines that read feeds, barriers and replies. So leases lapsed, bounded queries joined the wait for a barrier, and in the end
the gateway declared healthy stream nodes silent and said that the shard had no leader.

Revocations, hedges and detours were symptoms. At 14,000 there were 54 to 69 revocations in 10 s, and 6 or 7 once the queue was short, with no change to leases. Hedges fell from 500 a second
to 220. The backlog does make searches dearer (growing rows took 21% of a gateway), but only because inserts were taken at any rate.

### What we tried

At 16,000 offered, one run each:

| Design | Answered a second | p99, ms | |
|---|---|---|---|
| The gate alone | 411 | 4,881 | Most writes timed out |
| Fixed limits at the door: 128 searches, 64 inserts | 8,601 | 131 | |
| 64 and 32 | 7,635 | 87 | A fixed limit would refuse bounded queries whenever strong ones wait for an election |
| A limit on searches that follows the run queue; inserts never refused | 2,701 | 193 | The writes of 16,000 queries/s nearly fill the cores by themselves |
| The same, and half as many inserts in flight | 8,184 | 44 | Not kept: inserts in flight follow the disk, so a slow sync would have them refused |
| The same, and 0.3 inserts for each search let in | 6,895 | 49 | Kept, counted in rows |
| That, with 384 gRPC workers in place of 128 | 7,620 | 46 | Within the noise; not kept |

The [valve](../../internal/cluster/admission/limiter.go) watches how many goroutines are runnable. At the knee the median was 2, for two processors, and under overload with 64 searches inside, about 30. We also logged how late a
timer fired, which told the two apart as well, but would blame a noisy neighbour on the clients. Calls that wait for another node are not runnable, so an election or a stalled link does not close it. Arriving
calls take the readings, and only when many reads are inside, so an idle gateway pays nothing.

Two wrong guesses. With 8 runnable goroutines a processor and a ceiling of 4,096, it refused 2% at 7,000 queries/s, in hiccups that would have passed; with 16 and 16,384, none. And mild overload
was the harder case: each lull let the limit double its way to the ceiling, and the queue then built for half a second. At 9,800 the p99 was 219 and 289 ms. Raising the limit three times more slowly
gave 66 and 88, and dropping straight to the reads inside, for 2 s after a refusal, 70 and 62. We kept the second, which does nothing until something has been refused.

A refusal is encoded once, since building and encoding it seemed to take about 6% of a gateway at 21,000. gRPC could refuse sooner still, before it makes a stream, but only with an error of its own in place of
the `Status` that stock clients retry. We did not try that.

### The result

[docs/performance.md](../performance/earlier-results.md#latency-against-load) has the table: about 8,100 answered of 14,000 and 6,800 of 21,000, where it was 3,300 and 100. A refusal takes 6 to 12 ms, where it took most of a second. Deletes had a p99
of 100 to 137 ms, and none failed. After the burst, at most 32 calls were late, where at 21,000 the old code had not recovered 3 s later. At 7,000 nothing was refused (at 9,100, 4% in one run of three), and the cluster used 3.2 to 3.5 cores with or without it.

- **Searches alone tripled,** with writes held at those of 7,000: 11,804 answered at a p99 of 49 ms and no insert refused, against 10,985 at 967 ms.
- **14,000 for a minute,** with compaction running: 7,037 answered, p99 91 ms, recall 0.957, backlog level.
- **At 6,000,** a leader paused for 3 s and a gateway for 0.5 s each caused no refusal. A leader paused at 14,000: 7,785 answered, and no delete failed.
- **`tidewater check` beside such a run** found every promise held, with 4,302 of its 14,904 calls refused. Around the election the benchmark's bounded queries dipped to a quarter of
  their rate for 0.1 s, and one gateway answered none of the checker's for 0.58 s.

### What is left

With the gateways on three cores and everything else on one, the query nodes are the limit, and the valve seldom closes. The gate holds the rate, but 30 to 55% of the answers are late and the p99 is 1.1 s.
We had it wait only 20 ms once any search had waited in vain (6d11f4c). The p99 fell to 150 to 260 ms, but in four pairs of runs 11 to 24% fewer were answered, and no more within 80 ms, so it was removed.
A limit at the gate that follows latency, in place of 192, is what we would try next.

Inserts alone are not refused here, however many; the shards' backlog bounds them. A gateway with a machine of its own was not overloaded in these trials.

## Waking up

With searches down to a few hundred microseconds, futexes and system calls led the gateway's
profile, at 21%. Same machines, 6,000 queries/s, one 15 s run each, in this order on a catalogue
that grew by 200,000 rows a run (which works against the later rows):

| Setting | CPU a query, 1.5M to 2.1M rows | 3.5M to 4.1M rows | Bounded p50 |
|---|---|---|---|
| Six threads a process, links linger 1 ms | 0.774 ms | 0.721 ms | 3 ms |
| Links linger 3 ms | 0.731 | 0.625 | 6 ms |
| Two threads a process | 0.680 | 0.636 | 3 ms |
| Both | 0.631 | 0.581 | 6 ms |

We took both. `tidewater up` now shares the machine's cores out by role. A link lingers longer only
while each wait gathers several messages, so that a lone client in a loop does not pay for it.

## Hedging

A call that is 20 ms late is repeated to the other copies, but only one call in twenty may be, or
hedges would double the load just when every node is busy. That budget alone would be wrong for a
paused node, all of whose calls need repeating. The two cases are told apart by silence: a busy node
is still answering somebody.

The other copies of one node's regions lie on several nodes, so a hedge is a small query of its own.
Its answers are used all together or not at all, which keeps a count exact.

## Deletes under overload

The limiter kept the rate up, but deletes missed their 150 ms. It lets at least 64 reads a core inside, and those stood in Go's run queue, through which a delete passes about eight times.
While its processors are busy, Go also polls the network only every 10 ms.

Lowering that floor had already been tried, and refused reads while cores were idle. A semaphore around a search's computing would never be contended, since a goroutine gives it up before the next one runs.
So reads now wait at a [turnstile](../../internal/cluster/admission/turnstile.go), which lets in four a core each time that the run queue has emptied and the network has been polled.
It acts only within 2 s of a refusal, because beside a bulk load the queue may seldom empty.

By itself, on four cores of a shared machine, offered 8,000 queries/s, in turns:

| | Answered | Delete p50, ms | Delete p99 |
|---|---|---|---|
| Without | 4,757, 4,757, 4,919 | 88, 84, 85 | 298, 222, 247 |
| With | 4,668, 3,988, 4,345 | 49, 56, 54 | 140, 157, 165 |

It may so cost a tenth of the answers, though query nodes too were 9% slower in those turns. With [the other changes to the request path](../performance/request-path.md), on eight quiet cores, offered 25,000, which is over 2.5 times the highest passing rate:

| | Answered | Share of that run's peak | Delete p50, ms | Delete p99 |
|---|---|---|---|---|
| Before | 7,906, 8,812, 8,634 | 83%, 86%, 85% | 69, 59, 62 | 201, 158, 166 |
| After | 8,352, 9,284, 8,528 | 81%, 86%, 84% | 39, 37, 39 | 133, 131, 118 |

Five of those six runs reported a broken promise, and four a recall near 0.9. A lone client's timer had run on the same collection first, and deleted fewer rows than it inserted.
The runs' own messages were not kept, but the same sequence here gave "ID never inserted" for the timer's keys. The timer now cleans up. An earlier recall of 0.67 was also ours: we had restored the data but not the benchmark's record of its writes.

Three later runs had no other client. On four cores, where 5,200 queries/s passed in two of them, we offered 8,000. They answered 5,512, 6,710 and 5,852, with delete p99s of 101, 91 and 99 ms,
recalls of 0.963 to 0.964, and no promise broken. We did not measure exactly twice the highest passing rate.

## Twice the passing rate

The target is that a cluster offered twice its highest passing rate still answers 90% of its peak. **We could not show that, and changed nothing for it.**

The [figures on 26 cores](../performance/figures-up-to-f45bd0b0.md#one-machine) are from `--soak`, which deletes four times as many rows as the standard workload. Deletes are never refused, so under overload they outrun the inserts, and compaction grows.
In one such run on four cores, offered 7,000 queries a second, answers fell from 4,179 to 2,502 as the index nodes' use of processors doubled. Over the run they took 107 µs for each answer, against 51 at 3,000 offered. The other roles together took 1,011 µs, against 990.
So we saw no wasted work to remove. Making compaction yield to searches for longer would only defer it.

With the standard workload, we ran b55ac2d6 on three cores, with 1.5M rows, and the generator on a fourth. Each cell has three windows of 13 s, and the rates in each of two clusters took turns.

| Offered | Answered | Delete p99, ms |
|--:|---|---|
| 2,200 | 2,189, 2,217, 2,184 | 71, 114, 241 |
| 3,300 | 3,289, 3,310, 2,760 | 129, 154, 261 |
| 4,400 | 3,641, 3,265, 3,031 | 167, 190, 250 |
| 6,600 | 2,889, 4,289, 2,732 | 351, 171, 228 |
| 2,500, in the second cluster | 2,488, 2,506, 2,278 | 96, 113, 250 |
| 3,700 | 3,295, 3,257, 2,423 | 178, 198, 253 |
| 5,000 | 3,477, 2,070, 2,405 | 347, 323, 335 |

Only the first window at 2,200 met the strong limit. At about twice that, the six rounds answered 100, 76, 100, 100, 64 and 99% of their own peaks. No delete failed, but their p99 missed its limit.
The rest of the machine was busy, and the same offered rate varied by half, so this needs repeating on an idle one.

We also paused both index nodes for 30 s, at 1,600 queries a second, once. The backlog reached 147,000 changes. In one interval of 5 s after they resumed, 1,213 calls were refused.
Within 15 s the backlog was gone, and the strong p99 was back at the 180 ms that it had been before on that busy machine. [Earlier trials](../handoff/compaction-budget.md#measurements) were under 80 ms again in 10 to 15 s.

## As built at cluster version 38

[The design page](../../docs/design/fan-out.md) has the outline. These are its details and special cases.

### Overload

One [admission policy](../../internal/cluster/admission/admission.go) ranks all work. It never limits the log, barriers or feeds. Deletes by key have [a budget of memory](../../docs/security.md#what-one-caller-can-take) of their own, and only a flood of deletes has any refused.

| Resource | Mechanism |
|---|---|
| The query nodes' processors | Searches wait in a [queue](../../internal/cluster/admission/queue.go). Exact searches, counts and scans ask every region, and have [queues of their own](../../internal/cluster/admission/classes.go) |
| The gateway's processors | A [limiter](../../internal/cluster/admission/limiter.go) refuses the excess before decoding it, and the other reads start a batch or [a few](../../internal/cluster/admission/turnstile.go) at a time, so that deletes pass them. Bulk inserts are [paced](../../internal/cluster/admission/bulk.go) by the latency of reads |
| Anything else that makes calls queue | A [delay limit](../../internal/cluster/admission/delay.go) notices a queue that keeps growing, and then sizes it by the measured throughput |
| The gateway's memory | Each kind of call has a [budget](../../internal/cluster/admission/budget.go) |
| Time spent on a filter | A [meter](../../internal/data/filter/meter.go) limits its work, and stops it if the caller leaves |

Within a process, [priorities](../../internal/base/cpu/cpu.go) put the log ahead of searches, and those ahead of seals, long reads and compaction.
Calls between its roles [use no socket](../../internal/net/transport/local.go).

A node with processor time to spare sends every message at once. As its cores, or those of a node that it calls, go from 60% to 80% busy, its [pressure](../../internal/base/cpu/pressure.go) rises from 0 to 1.
It then sends searches and their replies in [batches](../../internal/net/transport/coalesce.go), up to 4 ms apart, and [spaces out](../../internal/cluster/protocol/pacer.go) the logs' commits.
Replies leave sooner, once all the calls that came with theirs are answered. Hedges and further rounds leave at once, unless the gateway itself is saturated.
A gateway with over 1,000 gRPC calls a second also [sets full pressure](../../internal/net/transport/openloop.go), there and on the nodes that it calls, while its clients have latency to spare.
That is so if they call no less often during a brief trial of batching, and its searches' tail stays under 55 ms. Medians then rise by some milliseconds, and a query takes [less processor time](batching-for-open-loops.md).
`tidewater_processor_pressure` shows the level. A shard's leader paces its rounds without regard to other nodes' processors, so that one busy gateway does not slow every commit.

### Past saturation

A gateway that has been short of processor time for over half a second refuses the excess at once, with code 8 and
"more calls than processor time". There is nothing to set, and it stops when the burst does. Add gateways, or cores if roles share them.

| Call | While the gateway is short of processor time |
|---|---|
| Search, query, get | At least 64 for each of the gateway's cores are let in at a time, and each token gets an equal share of the limit. A client that keeps more than that in flight must be ready to retry |
| Insert, upsert | The same limit, counted apart. While reads are being refused, only twelve rows are let in for every five reads that are |
| Delete | Refused only once 1,024 for each core are in flight, and only on a connection that has more than an equal share of those |
| Ban, and all others | Never refused for this reason |

If another role is the limit, or its host withholds cores, the gateway goes by how long calls wait. Once their queue adds 250 ms and has been growing for a second or two, or less if it grows fast, it lets in
only as many as the cluster is answering, and refuses the rest at once, with code 8. A short stall, an election, a slow node, or clients that each wait for their replies cause no such refusal.

| Call | Queueing is held to about | Refused with |
|---|---|---|
| Searches and gets | 60 ms. Until then they wait for up to a second, newest first | "more searches waiting" |
| Inserts, upserts and edits of under 100 rows, for each collection | 60 ms | "more writes than the cluster can take" |

Unsealed deletes have a limit of their own: half of the shard's part, counting 32 bytes and the text of each key. Beyond it, deletes of over 128 KiB
(4,096 integer keys) on that shard wait for up to 5 s, and are then refused as overloaded. Half as far again, so are those of over 2 KiB (64 integer keys). Smaller ones are always taken.
Each page of a delete by filter waits for up to 30 s.

While a gateway serves 50 reads a second or more, it paces inserts of 100 rows or more to 2 MiB a second for each of its cores, so that
a backfill does not spoil searches. They wait for up to 5 s, and beyond that are refused as overloaded. Smaller inserts are not paced.
That rate halves, down to an eighth, whenever the backfill makes over 1% of reads take 40 ms, and recovers within 15 s. If reads stay slow for 30 s at the lowest rate, it rises again for as long as they get little slower. It reacts only after reads have slowed ([bug 176](../bugs/bug-176-searches-beside-a-backfill.md)).
