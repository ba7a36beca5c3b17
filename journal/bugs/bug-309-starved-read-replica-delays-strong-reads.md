# Bug 309: a read replica that is starved of CPU delays stateless gateways' strong reads

State: open

Found by: the fault suite.

## How it showed

A stream node with a read replica was stopped for 80 ms in every 100. The p99 was 94 ms for strong reads and 105 ms for session reads, where promise 14 allows 80. Bounded reads and writes kept their limits, and no answer was wrong.
An earlier run, on cores that other work shared, also missed that limit while the node's messages were delayed by 100 ms. On cores of its own that part passed.

## Cause

The first guess, from reading the code, was that a read with a ticket could be finished only by the replica that gave it. That was true, but an independent review found that it does not explain the failure.
It repeated the starvation six times, with a trace of each gateway's link measurements and of every unhedged call that took over 55 ms.

| Cores | Strong p99, ms | Over the limit |
|---|---|---|
| Four of its own | 14 to 37 | 0 of 6 |
| Three, shared with builds | 46 to 100 | 2 of 6 |

On the shared cores, the traced gateway passed over the starved replica within about 0.5 s, and until it had recovered. Of 440 slow calls, 413 had gone to the healthy replicas.
The strong median doubled along with the p99. So the cluster seems to have been short of processor time. This scenario seals every 150 ms, where the others of promise 14 seal every 2 s.

A control has since confirmed that. We added a step with no fault, and ran the scenario twice with each pace of sealing, on two cores of its own.

| Strong p99, ms | No fault | All to one replica delayed | One replica starved |
|---|---|---|---|
| A seal every 150 ms | 187, 95 | 191, 178 | 129, 117 |
| A seal every 2 s | 82, 60 | 82, 71 | 62, 68 |

So the limit is missed with no slow replica at all, and sealing 13 times as often as usual doubles the p99. In a traced run on two cores, 993 of the 1,148 `Finish` calls that took over 50 ms had gone to the healthy replicas,
which had waited that long for 640 snapshots. No hedge can shorten that. On four cores the scenario passed, with a strong p99 of 52 to 79 ms.

The scenario is unchanged. Giving it the usual seals would change its workload, which needs a review first.

## Fix

A lone approximate search is now [hedged](../../internal/cluster/replicaclient/finish.go) even if it has a ticket. Another replica finishes it at a snapshot of its own.
Exact searches, counts and calls with several vectors still wait for their replica, until the gateway has found its link to be slow.

## Tests

`TestASearchThatMayMoveLeavesItsTicketsReplica` covers the hedge. With it, the scenario `stateless-slow-replica` of the full fault suite ran twice.
It passed on four cores of its own, with a strong p99 of up to 77 ms. On three shared cores it failed under three of its four faults, with up to 120 ms, though not under starvation.

A gateway now also spaces its calls for tickets 3 ms apart, with up to 16 under way (`TestAQueryAfterABurstWaitsForOnlyOneBarrier`). That has not been shown to help. These runs had four cores of their own on a busy machine:

| Build | Runs that passed |
|---|---|
| Searches as state machines | 1 of 1, with a strong p99 of 46 to 66 ms |
| In batches | 1 of 3. One had 99 ms, and one 316 ms while the machine's syncs stalled |
| With spaced calls | 0 of 3. The machine was busier, and bounded reads were slow too |

Calls of every kind were slow, and the scenario's clients keep the cores full. It needs a run on an idle machine.

An independent review compared c45d7a97 with and without the spaced calls (632dacee), with seed 21, on cores that other tests shared. **All eight runs failed**, on promise 14 alone.
The table has the strong p99 in ms under each of the four faults.

| Conditions | With spaced calls | Without |
|---|---|---|
| In turn on four cores, with syncs of up to 1 s | 311, 362, 372, 463 | 947, 891, 870, 270 |
| In turn on four cores, again | 525, 353, 575, 383 | 467, 670, 561, 373 |
| Side by side on eight cores, with files in memory | 1,486, 5,514, calls failed, 1,624 | 1,686, 1,836, calls failed, 3,908 |
| Side by side, again | 228, 270, 2,877, 2,378 | 290, 183, 843, 2,122 |

Running side by side was meant to give both builds the same noise, but it overloaded the cores: 96 threads were runnable on eight.
Bounded reads and writes missed their limits in both builds too. So a busy machine is enough to fail the scenario, and the noise would hide a difference of tens of milliseconds.
The spaced calls stay, since nothing shows that they do harm. Nothing here shows that they help.

### Is the slow node the cause?

A control answered that: the same cluster and clients with no fault at all. Every run had the seed 1442418327077440546. The table has the strong p99 in ms under each fault.

| Cores | Files | Faults | Strong p99 | Result |
|---|---|---|---|---|
| Four, shared | On disk | The four | 171, 539, 116, 135 | **Failed** |
| Four, shared, while profiled | On disk | The four | 133, 186, 134, 115 | **Failed** |
| Four of its own | On disk | The four | 113, 106, 109, 140 | **Failed** |
| Four of its own | On disk | **None** | 129, 125 | **Over the limit** |
| Four of its own | In memory | The four | 60, 73, 39, 61 | Passed |
| Eight of its own | On disk | The four | 40, 38, 44, 36 | Passed |

So four cores miss the limit by as much without a slow node. The scenario keeps over three of them busy, and with a seal every 150 ms, creating files took a quarter of the stream nodes' time.
Neither the scenario nor the handling of slow replicas was changed, so it still fails on four cores.

## Cost

One byte in each `Finish`. A hedged strong search waits for a second barrier.
