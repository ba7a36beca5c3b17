# Why a cluster with stateless gateways stalled for 50 s

The promise check's `stateless-catalog` 270314, at 45ee9b7, killed both index nodes for 6 s. Calls then took seconds, or failed, for 50 s.
The fear was a collapse that feeds itself, begun by the backlog of unsealed rows.

## The record

The run was short of processor time before the fault, and so was the checker. The same seed held at 9c5d3a5d, on three cores.

| | The failed run | The replay |
|---|---|---|
| Median of bounded reads, before the fault | 72 to 362 ms | 10 to 22 ms |
| The checker's time to kill two processes | 1.36 s | 0.10 s |
| From the fault's end until the cluster was well | 52 s | 0.6 s |

## Reproducing it with no fault

The same clients ran on two cores, and busy loops shared those for 25 s. Sixteen loops gave the failed run's earlier latencies.
Eighty gave the stall: the same errors, deletes of 4 to 8 s, and repeated elections. Latencies were back within 3 s of the loops' end in each run that we charted. So the stall does not feed itself, and needs no dead index node.
What else used the failed run's cores was not recorded, except that another run was starting on them.

But the layout mattered. With a replica in each gateway, 27 of 1,926 calls failed under 80 loops. With stateless gateways 854 of 1,336 did, on cores that were busier to begin with.
Many said that a replica had stopped answering, which led to [bug 335](../bugs/bug-335-calls-restart-between-busy-replicas.md). The builds before and after its fix then ran alternately:

| Under 80 loops | Before | After |
|---|---|---|
| Calls that failed | 124, 148, 218 | 230, 8, 19 |
| Those that blamed a replica | 81, 110, 51 | 23, 0, 0 |
| Calls answered meanwhile | 1,375, 1,465, 1,409 | 1,214, 2,212, 1,776 |

Other work shared the cores. The first run after the fix had the most: its median was 33 ms before the loops began, against 17 to 22 ms in the others.
On cores as starved as these, the logs still hold elections and some calls still fail. No row was wrong, but in five runs a snapshot was over a second from the wall clock (P23).
