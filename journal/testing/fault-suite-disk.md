# How many of the fault suite's clusters may share a disk

The suite now runs one cluster at a time, and CI gives the disk to one timed job at a time. No scenario and no product code changed.

## The problem

CI failed `faults:quick` with seed 2712713110937750619. In `stateless-one-of-each`, `spare-replica` and `time-tick-stall`, the loss of a shard's leader
stopped strong queries for 1.7 to 2.2 s and inserts for 1.9 to 2.5 s, where promise 9 allows 1.5 s. The machine was taking 200 to 460 ms to sync one byte.
A failover needs five syncs in a row, so that is [bug 184](../bugs/bug-184-failover-on-slow-disks.md), which has failed CI twice before. Both times we blamed the builds that ran before or beside the suite.

This time nothing else was running. The suite chose its number of clusters from the cores alone, which gave eight, or about 100 nodes on one device.
On our own idle machine a sync takes 0.6 ms, and under those eight clusters it took 35 to 108 ms, at about 12,000 writes and 1,000 flushes a second.
Each scenario thus had a second fault that it had not asked for: a slow disk on every node, as slow as the machine and the neighbours happened to make it.

## Does the product sync more than it did?

No. Our first guess was that quicker log rounds, quicker seals or the retained log had added syncs. This is `time-tick-stall` with seed 1, alone on the real disk, in one run each, over the 8 or 9 s after the pause:

| Build | Device writes/s | Flushes/s | Inserts stopped for |
|---|--:|--:|--:|
| ca3a802a, the last release | 6,196 | 1,790 | 0.47 s |
| 9f9d0494, which passed CI | 5,786 | 1,650 | 0.53 s |
| This build | 5,448 | 1,731 | 0.49 s |

Over the whole scenario, `perf` counted 1,791, 1,716 and 2,163 file syncs a second. The last figure is not comparable: in that run the nodes took 11.7 s to be ready and audited after the final restart,
against 1.5 s for 9f9d0494, so more of it was spent in steady load. We did not find the cause of that wait. The calls themselves had resumed within about a second.

A failover takes five syncs in a row, as it did in the last release. `TestAFailoverOnSlowDisksTakesFiveSyncs` is unchanged and passes, and the code that writes the log's files is unchanged too.

`strace` shows who syncs. Its rates are useless, since it ran on starved cores and all three runs failed, but the writers were the same in the three builds:

| Writer | What it syncs |
|---|---|
| The logs | One synchronous write for each round, on each of nine replicas, and rarely a folder |
| The folder store | Over 95% of all calls of `fsync`. A put syncs its file, and then every folder up to the root, which is five or six syncs. A delete syncs one folder. Alone on a fast disk, tiny seals make 150 to 200 puts a second |
| Query nodes | They start the write-back of their files, which takes the device's time, but do not sync them |
| etcd | Nothing. It runs without syncs |

About half of a put's syncs are of folders that have not changed. A process cannot know that, since a delete by another process removes an empty folder and a put makes it again.
Skipping them would need a proof about durability, so we left them.

## Sync latency against the number of clusters

We had no slow disk, so we made one: ext4 without a journal, on a loop device, on a FUSE file that serves one request at a time and takes 250 µs for a read or write and 2 ms for a flush.
It sustains about 2,000 writes and 200 flushes a second, which is a fifth of what the real disk did under eight clusters. It is harsher than that sounds: 128 threads that only append and sync get 18 times fewer syncs from it than from the real disk.
A probe synced one byte ten times a second. Each cluster played `time-tick-stall`, in one run for each row, on eight cores.

| Disk | Clusters | Sync, median | Sync, p90 | Inserts stopped for |
|---|--:|--:|--:|--:|
| Real | 1 | 0.6 ms | 1.6 ms | 0.49 s |
| Slow | 1 | 22 ms | 38 ms | 0.72 s |
| Slow | 2 | 48 ms | 90 ms | 0.57 and 0.64 s |
| Slow | 4 | 97 ms | 215 ms | 0.92, 0.94, 1.29 and 1.44 s |

One cluster nearly saturates the slow disk, and from there the latency is in proportion to the clusters. Eight would give 200 to 430 ms, which is what CI saw.

Then the whole quick suite ran, once for each row. The runs on the slow disk had CI's seed.

| Disk | Clusters | Time | Sync: median, p99 | Inserts stopped by `kill shard leader` | Result |
|---|--:|--:|---|--:|---|
| Slow | 2 | 221 s | 42 ms, 213 ms | 1.13 s | `every-workload` **failed**: it completed no drop and no restore |
| Slow | 1 | 409 s | 18 ms, 116 ms | 0.69 s | `every-workload` **failed**: it completed no restore |
| Real | 1 | 465 s | 0.6 ms, 4.7 ms | 0.63 s | Passed, on four cores |

No promise was broken in these runs. **`every-workload` still fails on the slow disk, even alone.** It must fit a backup and a restore into about 20 s, and its own load raises the syncs there to about 75 ms.
Run by itself it failed in the same way with this build and with 9f9d0494. It passed twice on a disk with half those delays, and it passed in the failed run of CI, beside seven other clusters.
Its timing may not change, and bug 184 records that syncing a put's folders side by side gains too little.

## Options

| Option | Verdict |
|---|---|
| Keep the clusters' folders in memory | The suite would no longer test real syncs |
| Measure the disk first, and choose the number from that | An idle disk's latency did not predict the saturated one, and runs would differ in their conditions |
| Four clusters | 1.44 s of the 1.5 s on the slow disk |
| Two clusters | Three minutes quicker than one, but a disk half as fast again would reach the limit |
| **One cluster** | The failover stays within half of its limit on the slow disk. It is also how several closing checks ran |

The quick suite takes about 400 s where it took 95, and the whole suite over two hours. `make faults CLUSTERS=4` is for a machine whose disk is known to be fast.

## The other jobs on the disk

The two fuzzers, the two promise checks and the soak also ran side by side on the disk, and have passed so in CI. On the slow disk those five raised a sync to 212 ms at the median.
Both promise checks held, since CI's profiles time no failover. The fuzzers and the soak had not ended when we stopped them after 200 s, and had reported nothing.
Alone on that disk the soak passed in its usual 93 s, with syncs of 12 ms. The hazard is the same, so the scheduler now runs these jobs one at a time. The jobs in memory run beside them, and a simulation of the placement on the recorded durations shows no cost from that.
With the longer fault suite it gives 2,505 s against 2,284 s, without the builds, if that suite keeps the whole machine.
One cluster cannot use it, so the suite now has eight cores of its own, where each of its clusters had four, and the jobs in memory run on the others. Where no folder in memory is large enough for them, it keeps the whole machine.

The Go packages that use the disk still run side by side after the timed jobs. The regression cases are in memory.

## What became easier

Limits, timing, workloads and seeds are the same, nothing is retried, and the clusters are still on a real disk. What a scenario no longer bears is its neighbours: their syncs, and their use of the processors.
So CI no longer tests, by accident, a failover of real processes while every sync takes 35 to 100 ms, nor the races that a crowded machine provokes. `CLUSTERS=8` brings both back.

These tests have slow syncs on purpose:

| Test | Syncs | Can it fail CI? |
|---|---|---|
| `TestAFailoverOnSlowDisksTakesFiveSyncs`, in the simulator | 150 ms on every replica | Yes |
| `TestSlowDisksNeedOnlyOneElection` | 100 to 200 ms on every replica | Yes |
| `lost-majority` | 2 s on two replicas | Yes |
| `test_failover_while_every_sync_is_slow`, on real processes | 200 ms on every replica | No. It is bug 184's expected failure |
| `slow-leader-in-part` and `slow-machine` | 200 ms on the leader | No. They are only in the whole suite |
