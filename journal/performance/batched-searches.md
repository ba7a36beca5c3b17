# Searches in batches, with no goroutine for each

## The problem

After [the first attempt](request-path.md), a search was still a goroutine with a cold stack, three contexts and about 55 allocations. Its rounds, retries and merge were blocking calls, so the simulator could not run them.
No step stood out in a profile. Each was several times slower in a cluster than in a loop, which points to cache misses.

## The options

| Option | Verdict |
|---|---|
| A second, asynchronous path for the usual search | Every round and hedge would be written twice. Not built |
| Coroutines (`iter.Pull`) on a loop for each core | The code stays sequential, but each search keeps its own cold stack, and one blocking call stops a core. Not built |
| Everything as a state machine, down to retries and the catalog's look-up | Rare paths would become the hardest to read. Not built |
| **One state machine that says when it would block** | Chosen |

A [machine](../../internal/base/task/task.go) is stepped, and answers that it is done, waiting, ready to yield, or about to block. A pool steps up to 16 in turn, stage by stage. One that is about to block moves to a goroutine and goes on from the same state.
Scans, counts and the sampler step the same machine on their own goroutines. So the rare paths stay sequential, and nothing is written twice. A failed first attempt is handed to the old loop over views as an outcome that it already has.

**There is one write for each node and batch, but not one message.** One reply for a batch would wait for its slowest search, and keep the batch on one of the query node's cores. Hedges and cancellations would need a second level of numbering.
A frame's header is 18 bytes, and queueing a call took 1.5 to 2.3 µs a query, so there was little to gain.

## What each change gained

Four builds ran side by side on an idle 32-core AMD machine, three times, changing places. Each cluster had five cores and its load three, with 1.5M rows of 128 dimensions and deletes equal to inserts.
Each was offered 6,300 queries/s for 11 s. We had guessed that the peak was near that, and it was about 3,500. So these are costs under overload, refusals included, and all roles' costs swing with the machine.

| Build | Answered | Gateways, µs a query | All roles | Gateways over query nodes |
|---|---|---|---|---|
| The state machine, on goroutines (6590d92f) | 3,078, 3,202, 3,013 | 547, 479, 512 | 1,512, 1,318, 1,474 | 1.06, 1.07, 0.96 |
| And batches (a771aee5) | 3,574, 2,975, 3,698 | 490, 475, 426 | 1,341, 1,434, 1,168 | 1.00, 0.93, 1.04 |
| And [the growing rows' index](growing-search.md) | 3,705, 3,404, 3,420 | 457, 412, 413 | 1,291, 1,253, 1,282 | 0.96, 0.91, 0.86 |
| And four small changes | 3,865, 3,729, 4,164 | 396, 363, 351 | 1,198, 1,115, 1,055 | 0.88, 0.88, 0.90 |

Batches alone saved 57, 4 and 86 µs at gateways, and at an offered 5,000 they saved 34, 25 and 72. The earlier estimate had been 25.
The last column allows for the machine's swings, and by it the whole gain is 14% of a gateway's time where the raw figures say 28%. It understates, since one of the changes also spares query nodes.

The four small changes were not timed apart: no [prefetching of masks](growing-search.md#masks-under-steady-churn) under churn, a table in place of a map for a second round's cells (5 µs in a profile),
more room for large nodes' heaps (no effect on five cores, and since taken back: on more cores it saved 0.6% of processor time for 9% more memory), and two inserted rows for each read under overload in place of three. That last one shifts work from inserts to reads and saves none. It has since been set to 2.4.

With stateless gateways, offered 5,400:

| | Answered | Gateways, µs a query | Stream nodes, with the read replicas |
|---|---|---|---|
| The first build | 2,957, 2,861, 3,181 | 400, 377, 355 | 579, 569, 541 |
| The last | 3,468, 3,619, 3,919 | 320, 293, 274 | 443, 428, 394 |

A lone bounded search did not change: 1.02, 1.15 and 0.98 ms before, and 1.13, 1.29 and 0.87 after.

## What it costs, and what is left

- Code that runs in a batch must not block, and the compiler does not check that. The look-up of a collection refuses to wait there, and a read replica declines any read that might be long.
- A filtered search still moves to a goroutine for its growing rows, since it may have to rank them all first.
- A search still made about 35 small allocations, most of them structs of the Milvus protocol. A dozen have since been joined, which was not timed.
- A lone search spends about 100 µs of its 800 waking threads that then find no work, as each goroutine hands over to the next. Saving that needs every hop in a process to run on one goroutine, writes to sockets included. It was not built.
- Near saturation 3 to 4% of calls are hedged. A longer delay under pressure might save 1 to 2% of all processor time. It was not tried.

A profile of a stateless cluster afterwards showed stream nodes spending 17 µs a query on growing the stacks of new goroutines. Those for other gateways' calls are now kept, which was not timed.

## As built at cluster version 38

[The design page](../../docs/design/fan-out.md) has the outline. These are its details and special cases.

### Batches

A search is a [state machine](../../internal/cluster/reader/machine.go), and so is its [fan-out](../../internal/cluster/fanout/machine.go). The [simulator](../../internal/lab/sim/fanout.go) runs both.
An approximate search for one vector over gRPC has no goroutine. Its connection's reader [admits](../../internal/api/milvus/search_batch.go) it, and a [worker for each core](../../internal/base/task/pool.go) takes about a millisecond's worth, and up to 16, through each stage together.
A read replica [finishes](../../internal/cluster/serving/finish.go) stateless gateways' searches in the same way. The calls that are ready for one node leave in one write, but each is answered, hedged and cancelled by itself.

A worker never waits. A search moves to a goroutine, and goes on from where it was, if it must try another view, read slowly, or filter growing rows. Other reads have a goroutine throughout, which steps the same machine.
