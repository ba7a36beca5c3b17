# Bug 176: a paced backfill can still push searches and small writes past their limits

State: open

## How it showed

The promise check's `loads` profile serves 200 queries a second under churn, on 100,000 rows, with all 13 nodes and the clients on three cores. It then adds a backfill, which the gateway paced to 3.9 MiB a second.
At aa893e9, two runs of three missed a limit, which breaks P102 of [the promises](../docs/promises.md). No call failed. The machine's other cores were busy.

| Seed | p99 without the backfill, ms | Searches with it (limit 80) | Small inserts with it (limit 150) |
|---|---|---|---|
| 521368 | 17 to 21 | 32 to 45 | **150.2** |
| 752975 | 32 to 43 | **111 to 132** | 125 |
| 257813 | not measured | 45 to 50 | 52 |

[The measurements](../docs/performance.md#loads-and-backfills) already had a larger case in which searches were refused.

## Cause

This is probable, and not proved. The pace is fixed, and takes no account of how busy the other roles are, so a cluster with little to spare runs out of processor time in bursts.
In 752975 the 25 slowest calls, of every kind and through both gateways, all began within 0.2 s. In 257813, the only run that recorded it, 2.3 of the three cores were busy on average, and 2.8 during the slowest call.
The query nodes then used 1.3 cores, against under 0.4 on average. Why only writes were slow in 521368 is not known.

## Fix

None yet, and none has been tried. The pace could fall while searches are slow.

## Tests

`test_searches_beside_a_backfill`, which is expected to fail, but depends on timing. On two cores it failed in one run of three, with a p99 of 9 ms before the backfill and 151 ms during it. An earlier form of it passed once on three cores.
The `loads` profile shows the bug too. A pass of either does not show that it is gone.
