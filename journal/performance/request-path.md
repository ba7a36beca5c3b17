# The cost of handling a request

What this entry left unbuilt is superseded by [searches in batches](batched-searches.md).

The aim was to cut request handling from 311 µs a query to 120, by carrying batches from socket to socket. **We got about 35 µs, a tenth of a gateway's time, and the highest passing rate did not measurably rise.**
Latency below saturation fell to a sixth, and deletes now keep their limit under overload.

## What was built

| Change | By itself |
|---|---|
| [Our own gRPC server](../api/own-grpc-server.md) | About 25 µs a query at gateways |
| The usual search coded by hand, in the same entry, and since deleted | About 7 µs, from one pair of profiles |
| A fan-out and its hedges as one [state machine](../../internal/cluster/fanout/machine.go), with no goroutine for a hedge | Not timed. A seeded test runs it against slow, silent and failing nodes; the cluster's simulator does not yet |
| Reusing that machine, its timer and the first round's parts | `BenchmarkAnswer` fell from 31, 31 and 28 µs to 21, 25 and 23 on a busy machine, and from 45 allocations to 25. A cluster's profile showed no gain beyond its noise |
| [Delays that follow pressure](../cluster/waiting-under-pressure.md) | Latency only |
| [A turnstile for reads](../cluster/overload.md#deletes-under-overload) | Deletes under overload |
| More slots for searches on a gateway of over six cores | Not measured. It follows from Little's law |

## All together

One build had all of these, and the other was the same commit with all but the state machine reverted. They took turns three times on an idle 32-core AMD machine. `tidewater up` had eight cores and the load eight,
with 1.5M rows of 128 dimensions, and each rate ran for 11 s. A second cluster on the other sixteen cores took the rates of 2,500, 6,000 and 25,000. The windows are too short for a steady state.

| Offered | | Gateways, µs a query | Query nodes | All roles | Strong p99, ms |
|---|---|---|---|---|---|
| 8,000 | Before | 349, 342, 312 | 308, 308, 279 | 780, 771, 705 | 41, 31, 30 |
| | After | 300, 286, 313 | 312, 299, 310 | 744, 707, 758 | 24, 22, 24 |
| 10,000 | Before | 357, 335, 326 | 329, 298, 292 | 806, 734, 721 | refused, 84, 59 |
| | After | 294, 308, 309 | 323, 322, 308 | 728, 739, 721 | 105, 111, 59 |

## What was not built, and why

A search is still a goroutine, which runs twice: to route and send, and to merge and reply. We planned to make it a state machine in a batch, and the profiles talked us out of each part.
These are estimates, and none was tried.

| Part of the plan | The most that it could save | Why |
|---|---|---|
| One message for each node and batch | About 5 µs | Calls already share packets. A query node's worker spends 6 µs of its 120 outside the read itself |
| One `Finish` for a batch | Under 1 µs in one process | Nearly all its time is the search of growing rows, which is for each query |
| Routing a batch together | Unknown | No kernel for many queries was built, and searches of one batch already route back to back |
| No goroutine for a search | About 20 µs | That is all of a gateway's scheduling, part of which is for writes and links. Every round, hedge and retry would need a second form |

Our wrong guess was that the cost lay in a few layers that could be replaced. Each step is several times slower in a cluster than in a loop, presumably because thirteen processes share the caches, and a batch has only 5 to 20 searches.

## What is left

One profile of gateways at 8,000 queries/s on eight cores of the shared machine, where they took 332 µs a query:

| Part | µs |
|---|--:|
| Growing rows; the merge | 64; 11 |
| Routing; recall samples | 32; 9 |
| Writes, of which tagging | 33, and 17 |
| Rounds and fan-out | 34 |
| Clients' connections; links to nodes | 32; 26 |
| The rest of a search's handler | About 45 |
| Scheduler | 15 |
| Within all those, allocation | 25 |

The growing rows are now the largest part, and grow with the rate of writes. Connections with TLS still have neither paced reads nor direct system calls.
