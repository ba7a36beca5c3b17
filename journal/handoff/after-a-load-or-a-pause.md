# Splitting after a load, and searches after a pause

This follows up the two things that [the compaction budget](compaction-budget.md) left open. Each figure is from one run of `scripts/compaction-trial.py`, with six cores of a busy 32-core AMD EPYC machine for the cluster and two for the load.

## Half as many regions after a load

Just after a load of 10M rows, a collection once had 99 regions where it later had 200, and each query cost half as much again. We took that for compaction's debt, and suspected the floor of 320 MiB on its limit.

| Limit on the excess, for a load of 4M rows | Regions at the last acknowledgement, and at rest | Seconds until each | Rewrites for each row |
|---|---|---|---|
| A fifth, and at least 320 MiB | 44, 98 | 61, 93 | 2.8 |
| A twentieth, and at least 120 MiB, as for rerouted rows | 61, 94 | 54, 90 | 3.0 |

Debt is only part of the gap. While writes go on, a region is due when it has gained 0.6 to 1.2 of its base, and at rest when it has gained 0.3. So a collection with no debt at all has about two thirds of the regions that it will have at rest.
Using 0.3 throughout would rewrite each row 3.8 times during the load, instead of 1.6.

The real fault was that the lower threshold needed a pause in the writes. If ordinary traffic followed the load at once, it never applied. The planner now marks the overfilled regions when the load ends, and rewrites them within the budget.

We also lowered the limit to a twentieth, but kept the floor. Inserts are down to 2 MiB a second at twice the limit, and a young collection's few regions pass 240 MiB before any limit can reach the gateways.
In a load of 1M rows, the logs had taken half within 2 s. The setting that we kept has not been compared by itself. With it, 10M rows were loaded and at rest in 168 s on eight cores. It acts only above 3M rows of 128 dimensions, and a smaller load still ends well ahead of its splits: 3 regions of 18, which took 15 s more.

## Refusals after a pause of the index nodes

We had guessed that the catch-up caused them: query nodes applying deltas, and gateways routing the backlog again. A profile at 1M rows and 3,500 queries a second says otherwise.
Refusals began 18 s *into* the pause, and the first came from a gateway that was short of processor time. The gateways' cores rose from 1.8 to 3.4 as the growing rows passed 250,000. In the 6 s after the pause, searching those rows was 43% of a gateway's time.
The refusals were worst in the 4.6 s that the backlog took to clear, and ended with it. The cure is a cheaper search of growing rows, or more spare cores.

The planner did have one fault. Only two intervals are sealed during an outage, and the one that holds the rest begins afterwards, so it did not count as late. Compaction started beside it, and took half of an index node's time in those seconds.
A seal is now late from when it was due. The next run cleared the backlog in 4.0 s, and refused 1,085 queries within 2 s, against 7,433 in 18 s.
But the host was quieter, with a p99 of 25 ms before the pause instead of 65, so little of that can be credited to the change. Some searches are still refused.

## Index nodes that got no jobs

A cluster of over 100 query nodes used eight index nodes, however many it had and however small, since each worker keeps a table of all centroids. It now uses every one that has no query or gateway role, apart from the couriers.
Others are added until there are eight nodes and 64 cores. Giving jobs to all 600 nodes of a cluster would have each read 49 GB of centroids at 4 billion rows. This has run only in the planner's tests.
