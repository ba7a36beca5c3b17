# Checks of earlier builds

These records were in the manual's page on guarantees.

At a commit no later than bc9aff3, waiting for the gateways added a mean of 2.4 ms to a delete, and under 8 ms to 99% of them. Clients saw a median of 8.8 ms, against 6.3 ms for an insert
(1,407 deletes beside 1,000 queries/s, two gateways, a busy machine).

## On real machines

At 6f65026, on 15 virtual machines, it ran for 290 s through 15 faults: power loss on each role, on all stream nodes
and on everything; two-way, one-way and object-store partitions; a pause; and an empty disk. 164,943 calls
succeeded, and no reply broke a promise. At 80ac686 it ran again through the same faults, with seed
8625460371088340555: 192,252 calls succeeded, all 20,262 just-written rows were found, and no reply broke a promise.

It also ran in three parts beside each 30-minute run of [the full load](../performance/earlier-results.md#the-full-load), on a small collection of its own in the same
cluster. In [the third](../performance/full-load/third-30-minutes-check.txt), at c25bf73, it called three of the six gateways through six faults. 2,419,771 calls
succeeded, 10,280 were refused and 4,993 had an unknown outcome. All 206,369 just-written rows were found, and every promise held. At a living gateway the
longest stalls were 0.64 s for strong queries, 0.19 for bounded ones, 0.65 for inserts and 0.67 for deletes. In the
[first](../performance/full-load/first-30-minutes-check.txt) and [second](../performance/full-load/second-30-minutes-check.txt), 2.36 million calls succeeded each
time, and every promise held. On the large collection the benchmark checked every answer for
duplicates, deleted rows and stale snapshots, then counted the rows and read about 100,000 keys back. Nothing was wrong in any run. Nor was it
[on 600 machines](../performance/full-load/600-machines-check.txt), for three minutes and three faults.

## The closing check

These ran once, on **c40d27d**. [Independent testers](testers.md) then found most of bugs 199 to 266, which these checks had missed, and the server changed to fix them. Only CI and [some of these checks](checks-after-the-fixes.md) have run since.
All were on one 32-core machine, without TLS, each on cores of its own and with its folders in memory.
**No reply was wrong, apart from open bugs 40 and 162. One scenario and one run of the promise check missed their limits on time.** The scenario's bug, 198, has since been fixed.

| What ran | Result |
|---|---|
| All 97 scenarios, on three to six cores each and fresh seeds: 1,398 faults and 4,331,315 calls | 96 passed. **`zone-long-outage` broke promise 9** ([bug 198](../bugs/bug-198-no-service-on-saturated-cores.md)). All 477,731 searches for a just-written row found it |
| [The promise check](promise-checks.md#c40d27d), every profile: 641 faults and 959,691 calls | 33 of 39 runs held. Two met bugs 40 and 162, two had the vector cache at zero while the store was down, and one could not judge a time. **`slow-bulk` broke P56**, for a cause that is not proved |
| The API fuzzer, for an hour in all, on 30 fresh seeds | Passed |
| The simulator, on 10,000 fresh seeds: 346,391 faults | Passed, at 203733e. The server has since gained only [a fix to reads](../bugs/bug-197-read-falls-back-on-a-released-view.md), and lost an attempt at bug 196 |
| The original tests of the review that found bugs 1 to 121 | All 204 cases and five package tests passed, one of them only once it had the six cores that it asks for |
| A cluster and a backup written by 624ed7e, with sealed and unsealed rows | Every row and value was there after the upgrade, and after restores into that cluster and a new one |

The journal has [every run of these checks](checks-after-the-fixes.md), and [the closing checks before the fixes](fault-suite.md#the-fifth-closing-check). Those used TLS and virtual machines, and some ran near and past saturation. They were not repeated.

## The longest gaps

A gap is the time from sending a probe until it, or a later one through the same gateway, succeeds. Probes go
every 50 ms, and a write probe spans every shard. A gateway that is itself the victim is left out.

These are the longest of each kind, in seconds, in an earlier closing check's first run, at 83b3017. The rows in bold are held to
promise 9. The command prints every fault separately. The worst in those rows were 1.45, 0.11, 1.45 and 1.44
at 0d47658, on a busy machine, and 0.78, 0.03, 0.79 and 1.75 at 35ebda1, before leases could be revoked.

| Fault | Times | Strong | Bounded | Inserts | Deletes |
|---|--:|--:|--:|--:|--:|
| **Kill, pause or cut off** a leader, the coordinator or a stream node | 71 | 0.73 | 0.17 | 0.74 | 1.21 |
| **The same** for a gateway | 28 | 0.12 | 0.07 | 0.11 | 0.36 |
| **The same** for a query, index, drained or other meta node | 37 | 0.14 | 0.12 | 0.13 | 0.15 |
| **One node fails** as a lead is handed over | 9 | 0.76 | 0.04 | 0.78 | 0.78 |
| **Kill or pause** at a step of sealing, publishing, loading, compacting or trimming | 31 | 0.60 | 0.07 | 0.61 | 0.62 |
| **Old, empty or damaged disk** on one node | 16 | 0.51 | 0.05 | 0.51 | 0.51 |
| A log replica has a failed or slow disk | 8 | 0.03 | 0.02 | 0.03 | 0.04 |
| Clocks jump, by up to an hour | 17 | 0.04 | 0.02 | 0.05 | 0.05 |
| Full disk, under a node or the store | 4 | 0.04 | 0.03 | 0.06 | 0.06 |
| Nothing, or collections come and go | 7 | 0.06 | 0.04 | 0.06 | 0.06 |
| The object store fails, or is slow for one node | 21 | 0.10 | 0.06 | 0.10 | 0.10 |
| Another step fails or is slow | 17 | 0.21 | 0.15 | 0.13 | 0.16 |
| The relay of a detour is lost or slow | 7 | 0.22 | 0.11 | 0.21 | 0.22 |
| Every index node, or every meta node, is down | 4 | 0.27 | 0.13 | 0.20 | 0.28 |
| A rolling restart, or a node or replica is added or moved | 6 | 0.46 | 0.40 | 0.46 | 0.46 |
| A fault during a drain | 7 | 0.51 | 0.07 | 0.52 | 0.52 |
| A leader is lost while a gateway is stalled | 8 | 0.79 | 0.78 | 0.79 | 0.80 |
| Another link is cut, or a partition | 27 | 0.63 | 0.18 | 0.64 | 1.16 |
| Every node is killed and restarted | 81 | 1.28 | 1.26 | 1.28 | 1.44 |
| Delay, loss or too little CPU | 35 | 0.92 | 0.32 | 0.94 | 1.45 |
| Gateways stutter, or their links flicker | 6 | 2.06 | 2.06 | 1.92 | 1.95 |
| The object store takes 1 s for every node, which failed its scenario | 1 | 3.00 | 3.10 | 0.02 | 0.02 |
| A leader is deposed, unknown to it and a gateway | 3 | 3.17 | 3.02 | 3.18 | 3.18 |
| Every read on every query node fails for 3.5 s | 1 | 3.65 | 3.65 | 0.16 | 0.19 |
| Two to four faults at once | 108 | 3.85 | 3.49 | 3.86 | 3.87 |
| Two log replicas take 2 s to sync | 1 | 2.01 | 0.05 | 4.02 | 4.02 |
| A fault on the only witness of a revocation | 4 | 4.43 | 4.33 | 4.43 | 4.44 |
| A storm of faults | 12 | 5.71 | 5.72 | 5.76 | 6.10 |
| No majority, for about 8.5 s | 9 | 8.94 | 8.81 | 8.94 | 8.99 |
| Every query node is down, for 7 or 15 s | 3 | 15.34 | 15.34 | 0.12 | 0.15 |

Since then, a bounded query waits for a commit rather than [report an old timestamp](../bugs/bug-046-old-snapshot-after-an-outage.md). Where two log replicas take 2 s to sync, its gap was then 1.3 s (at d257607 or just before).
