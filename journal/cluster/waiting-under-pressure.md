# Waiting only when processors are scarce

## The problem

Six timers [gather work into batches](batching.md). They began at fixed rates of messages, so a cluster with cores to spare had a median of 8 ms where 2 was possible.

## What counts as scarce

| Signal | Verdict |
|---|---|
| Go's count of runnable goroutines, as the limiter uses | It rises only past saturation, and a batch raises it by itself |
| The process's own use of its cores | Needed for a container's quota, but blind when thirteen processes share a machine |
| Time spent in the kernel's run queues | It was twice the running time while the cores were 24% idle, so it has no natural threshold |
| **The higher of the process's use and that of the cores on which it may run** | Chosen. Only this one was built |

Pressure goes from 0 at 60% busy to 1 at 80%, and every delay is scaled by it. A switch would oscillate, because batching lowers the use that turned it on.
A node tells its callers of its pressure, since their small packets cost it as much as they cost them. Commits keep 15% of their pause even at no pressure, to spare disks that limit syncs.

## What it gained by itself

One run each, on four cores of a shared machine that was then about half as fast as usual, with 1M rows of 128 dimensions. Medians, in ms.

| | Bounded | Strong | Insert | Delete | Cores busy |
|---|---|---|---|---|---|
| One client in a loop: before; after | 2.3; 1.8 | 2.4; 1.7 | 2.8; 1.8 | 4.9; 3.5 | |
| 500 queries/s | 2.5; 2.6 | 3.4; 3.2 | 3.4; 3.3 | 5.2; 3.9 | 1.5; 1.5 |
| 1,100 | 2.7; 2.9 | 5.9; 4.7 | 6.2; 4.7 | 9.1; 7.0 | 2.2; 2.2 |
| 2,000 | 8.6; 8.6 | 12.5; 11.2 | 12.2; 10.2 | 15.8; 13.9 | 2.4; 2.7 |

Four cores are scarce at about the rate at which the old rule began, so searches gain only on a larger machine.

## On eight quiet cores

These are the runs of [the request path](../performance/request-path.md), so they include its other changes, which cannot account for milliseconds.
The highest passing rate was about 10,000 queries/s. Each cell has the range of three medians in ms, before and after.

| | Bounded | Strong | Insert | Delete | Cores busy |
|---|---|---|---|---|---|
| One client in a loop | 1.3; 0.9 to 1.0 | 2.6; 0.9 to 1.1 | 2.6 to 2.8; 0.9 to 1.0 | 4.8 to 4.9; 1.0 to 1.1 | |
| 2,500 queries/s | 7.8 to 8.0; 1.2 to 1.3 | 11.5 to 12.1; 1.4 to 1.6 | 11.2 to 12.0; 1.6 to 1.7 | 14.6 to 15.6; 1.7 to 1.8 | 2.3 to 2.8; 3.0 to 3.4 |
| 4,000 | 8.3 to 8.6; 1.3 to 1.5 | 12.7 to 13.0; 1.6 to 1.8 | 12.5 to 12.8; 1.6 to 1.8 | 16.1 to 16.5; 1.8 to 2.1 | 3.1 to 3.5; 4.6 to 4.7 |
| 6,000 | 8.6 to 8.8; 3.5 to 4.5 | 13.9 to 14.2; 5.5 to 7.3 | 13.6 to 13.9; 5.4 to 7.2 | 17.2 to 17.7; 8.1 to 10.1 | 4.8 to 5.1; 5.1 to 5.7 |
| 8,000 | 9.4 to 9.6; 5.8 to 7.0 | 14.7 to 15.4; 9.0 to 11.1 | 14.2 to 14.9; 9.0 to 10.8 | 17.8 to 18.6; 11.7 to 14.0 | 5.7 to 6.2; 5.6 to 6.1 |

**The price is up to half as much processor time again at 4,000 queries/s,** where the study had guessed a fifth. Stream nodes use three times as much there, since they commit more often.
So the cost of a query is comparable between builds only near saturation. A lone bounded search gained only a quarter, because little of its time had been timers.
We have not tried a disk that limits syncs.

## Why the p99 goes at 80% busy

It does not on a quiet machine: there the cores were 90 to 93% busy at 10,000 queries/s, with strong p99s of 59 to 111 ms. On the shared virtual machine, gateways refused searches with a quarter of the cores unused.
We traced the kernel's scheduler there for 4 s, at 4,400 queries/s on four cores, when the strong p99 was 106 ms.

| Share of the cores' time | |
|---|--:|
| Idle while a thread waited on another core | 13.8% |
| Idle with a thread of its own waiting, as a halted virtual processor woke | 6.4% |
| Idle with nothing to run | 2.3% |
| Running work of low priority while some thread waited | 5.5% |

So the idle fifth was not spare. Of the wake-ups at which a core was idle, the kernel put 21% on a busy one, and 1% of all waits for a core exceeded 5 ms. A strong search has about ten such waits.
That kernel's command line has an option named `sched_vcpu_pack`, which we take to be the cause, but did not change. We had suspected stopping the world: in 8 s of Go's own trace it took 2 ms at a gateway and 10 at a query node.
One process with every role might suffer less, since Go's scheduler then moves the work itself. That is untested.
