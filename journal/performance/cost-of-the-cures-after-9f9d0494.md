# What the cures of bugs 2000 to 2207 cost the main job

**No processor time, and perhaps some median latency.** All six runs passed every condition at 10M rows, steady compaction included, with no failed call.

4b8d1129, before the cures, and a04eb757 took turns on a fresh virtual AMD EPYC with 32 cores, which ran nothing else. The cluster had eight of them.

    scripts/tidewater-run.sh 8 --rows 9500000 --skip-compaction --max-wait 30s --seed 410172907 --rate 4000 --warm-up 45s --duration 75s --recall-samples 600

The wait is the core-seconds that the machine waited for its host in the whole run, which took about 290 s. The p99s are of strong, session and bounded queries, inserts and deletes.

| Turn | Build | Wait, s | Strong p50, ms | p99, ms | ms of processor time a query | Recall | Rows rewritten for each inserted |
|--:|---|--:|--:|---|--:|--:|--:|
| 1 | 4b8d1129 | 2.4 | 7.4 | 17/11/11/17/21 | 1.40 | 0.979 | 2.69 |
| 1 | a04eb757 | 0.6 | 6.7 | 17/10/10/18/21 | 1.33 | 0.984 | 2.66 |
| 2 | 4b8d1129 | 1.0 | 7.3 | 15/10/10/16/19 | 1.37 | 0.982 | 2.81 |
| 2 | a04eb757 | 0.6 | 13.6 | 23/15/15/23/27 | 1.21 | 0.979 | 2.72 |
| 3 | 4b8d1129 | 38.0 | 9.0 | 28/22/22/26/33 | 1.42 | 0.984 | 2.64 |
| 3 | a04eb757 | 7.2 | 13.5 | 23/15/15/23/28 | 1.19 | 0.980 | 2.65 |

**Two of the new build's runs had twice the median latency, and a tenth less processor time.** That is the pattern of [gateways that batch](../cluster/batching.md), and its first run was like the old build's.
We did not record whether they batched, or find out why two runs differed. No cure touches that choice, but three runs cannot rule out that one moves it.

The run has a folder for its store and retry IDs on its writes. So it says nothing of the cures' costs on S3, or of challenges. Each bug's file has those, by reading.
