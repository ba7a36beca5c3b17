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
