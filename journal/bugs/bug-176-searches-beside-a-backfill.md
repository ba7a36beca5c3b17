# Bug 176: a paced backfill can still push searches and small writes past their limits

State: open

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

The promise check's `loads` profile serves 200 queries a second under churn, on 100,000 rows, with all 13 nodes and the clients on three cores. It then adds a backfill, which the gateway paced to 3.9 MiB a second.
At aa893e9, two runs of three missed a limit, which breaks P102 of [the promises](../../test/promises/promises.md). No call failed. The machine's other cores were busy.

| Seed | p99 without the backfill, ms | Searches with it (limit 80) | Small inserts with it (limit 150) |
|---|---|---|---|
| 521368 | 17 to 21 | 32 to 45 | **150.2** |
| 752975 | 32 to 43 | **111 to 132** | 125 |
| 257813 | not measured | 45 to 50 | 52 |

[The measurements](../performance/earlier-results.md#loads-and-backfills) already had a larger case in which searches were refused.

## Cause

This is probable, and not proved. The pace is fixed, and takes no account of how busy the other roles are, so a cluster with little to spare runs out of processor time in bursts.
In 752975 the 25 slowest calls, of every kind and through both gateways, all began within 0.2 s. In 257813, the only run that recorded it, 2.3 of the three cores were busy on average, and 2.8 during the slowest call.
The query nodes then used 1.3 cores, against under 0.4 on average. Why only writes were slow in 521368 is not known.

A later look, at the regression test's load on two cores, sampled every thread's processor time and profiled the query nodes. It found two things.

- **The test's own client stalled.** In three runs of three, searches stalled 12.87 s in while the nodes had time to spare. A timer in the third showed Python's garbage collector, which took 116 ms. That stall
  alone put 12 to 23 searches over the limit, of the 40 that a p99 allows.
- **All query nodes do their upkeep at once.** The cluster used 1.2 to 1.3 cores on average, and up to all of both in most other slow spells. The three query nodes then took up to 1.2 cores, against under 0.3 on average.
  Loading compacted regions and applying deltas were 40% of their profile. Each node paces that work (`internal/role/query/sealed/pace.go`), but for itself, so nodes that share cores add up.

Slow spells came with busy cores, which does not suggest a lock, but no lock profile was taken. Running that upkeep at a lower priority [was tried before](../cluster/priorities.md#the-designs), and gained nothing.
It is not a regression, since 624ed7e does the same. These are all the runs, as the p99 of searches during the backfill, in ms. "Later" is aa893e9 with the fixes up to bug 161.

| The client's garbage collector | 624ed7e | aa893e9 | Later |
|---|---|---|---|
| On, as in the test then | 33, **82** | **124**, **81** | 50, 43, 39 |
| Off | 35, 36, 36, 42 | not run | 40, 42, 34 |

The `loads` backfill was also run three times on the later build, on three cores, with its client's collector timed. Every p99 was 20 to 34 ms. The only calls over 80 ms were ten in one run, during
a 101 ms pause of that collector. The two misses above had no such timer, so the client's part in them is not known.

### Beside a slow log replica

At c40d27d, `slow-bulk` 420380 broke P56. It too has 13 nodes and the clients on three cores, and a loader that sends 2,500 rows in a call. The lead had left a replica with 300 ms of delay after 0.8 s.
Three seconds into that fault, the second of two such inserts in a row took 0.50 s, where about 0.09 s is usual. Writes and strong reads through both gateways waited with it, for up to 0.52 s. None of them failed.
One delete by filter through each gateway was among them. That made 2 of 18 over 150 ms, and the check allows a tenth.

It is filed here because small writes waited for a large insert on shared cores, as in 521368. **Its cause is not proved**, since the run recorded no processor times.

- No node logged an election or a warning then. Bounded reads, which need no commit, slowed from 6 ms to between 40 and 150 ms, which suggests busy cores.
- The slow replica may have a part, since every commit then needs both of the others. Beside the next such replica, another large insert took 0.56 s and held small ones for 0.19 s, while bounded reads stayed quick.
  None of the 12 large inserts that met no fault held a small one for over 0.05 s. At aa893e9, in `slow-bulk` 205058, nor did any of the five beside such a replica.
- The six earlier runs of this profile held, the last at 48ea508. We read the changes since then to the log, the shard and the stream node, and found none on the path of an insert under a settled leader. The transport has not changed.

## Fix

The gateway now [halves the pace](../../internal/cluster/admission/feedback.go) in any half second in which bulk inserts make 1% more of its reads take 40 ms, down to an eighth, and regains the old pace in 14 s.
Reads that are slow anyway, such as scans, set a baseline and do not count. A unit test shows the control loop. Its gain on a cluster has not been measured, because the test below passes without it,
and it cannot foresee a compaction that earlier inserts have already made due. So the bug stays open until the `loads` profile has been repeated.

## Tests

`test_searches_beside_a_backfill`, which is expected to fail, but depends on timing. Its first form counted its own client's pauses against the cluster, and failed in one run of three on two cores.
It now turns off Python's garbage collector. Its load, seed and limit are unchanged. With the collector off it passed the seven runs above, and two more at 2bde2fa.
So it measures the right thing, but has not yet been seen to show the bug. The bug stays open because the two misses of the `loads` profile and that of `slow-bulk` are not explained. No test has a backfill beside a slow follower. A pass of either does not show that it is gone.

## Cost

A backfill on a cluster with nothing to spare takes up to eight times as long.
