# The fault scenarios on S3

Bugs 47 to 51 and 57 hid because every scenario had a folder for a store, one collection, and few bytes. The [`s3-…` scenarios](../../test/faults/s3_test.go) have SeaweedFS behind three endpoints
that add 20 to 50 ms, the usual collection, 24 quiet ones, and a heavy one that is offered 24 MiB a second. The checker judges all 26.
A fault lasts until the heavy collection has taken 512 MiB, which is twice its backlog, and fails the scenario if that takes two minutes. They are only in the full suite.

## What has been run

Each ran once, on four cores.

| Scenario | Build | Result |
|---|---|---|
| `s3-cut-from-store` | 624ed7e | **Failed** at its first fault, as [bug 49](../bugs/bug-049-leader-without-store.md) predicts: 235 MiB in two minutes. We stopped it there |
| `s3-cut-from-store` | 8d59606 | All six faults held, in 26 to 49 s each. The highest peak was a gateway's 829 MiB. We ended the run while its clients were stopping, so not every further collection was judged |
| `s3-outages` | The same | Passed. The highest peak was a gateway's 704 MiB |
| `s3-paused` | aa893e9 | Passed, with seed 7590607726704811666. We did not record its cores |
| `s3-slowed` | aa893e9 | Passed, with seed 4485060902022829277 |
| `s3-cut-from-store` | aa893e9 | Passed, with seed 13344667763707104792 |
| `s3-paused` | 3a818702 | **Failed,** with seed 15257675477774033579, on four cores that other clusters were using too. It took 486 MiB while the leader was paused, and 88 while the coordinator was. SeaweedFS averaged 249 and 943 ms a get in those faults, which may be the whole cause; that is not shown. The run was cut short in its fourth fault, so its history was not judged |

## What changed while they were written

Earlier drafts failed on the fixed build. Four cores were saturated, and SeaweedFS, which shared them, took up to 200 ms on average for a get. Sealing then fell behind, and the heavy collection took only 351 and 459 MiB in a minute.
Once it took 27 MiB in the minute after a pause of the store, but the whole machine had also been suspended in that minute. We did not show that a slow store alone cannot cause that.

- The endpoints now answer the polls for missing objects and the reads of the cluster's ID themselves. With 26 collections, the nodes send hundreds of those a second.
- There are 24 quiet collections instead of 30, each written every 10 s instead of every 0.4. The usual clients act a quarter as often, and the heavy ones pause for a second after a failure.
- The heavy rows that are live went from 64 MiB to 8, and the time for 512 MiB from one minute to two.
- Index nodes were allowed 4 GiB instead of 1. An independent review rejected that, and the limit is 1 GiB again. It also opened [bug 158](../bugs/bug-158-unbounded-compaction.md). With 64 MiB of live rows, one grew to 543, 1,110 and 1,504 MiB in three faults. We did not see where that would have ended. With 8 MiB it stayed under 460.

SeaweedFS still adds 17 to 41 ms to the gets that reach it, and each fault's log line says how much.
