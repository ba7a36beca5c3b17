# What the cures after ca3a802a cost

We compared the cures with ca3a802a twice at 10M rows under steady compaction, with three runs of each build each time.
In the first comparison, which lacked the stamps, each build missed in the round in which the host was busiest. By the medians a query took 8% more processor time with the cures, and the passing runs had a strong p99 of 76 ms against 42 to 48.
In [the second](#at-10m-rows-again-with-the-stamps), on a quiet host, all six runs passed, and a query took 2% less. The ranges overlap in both, and neither can tell chance from a cost of a few percent.
At 1M rows, with writes sent as pymilvus sends them, the difference was 1%.

## At 10M rows

We alternated ca3a802a and e39b1917 three times, on a virtual AMD EPYC with 32 cores and no AVX-512 that ran nothing else. Its host had other tenants.

    scripts/tidewater-run.sh 8 --rows 10000000 --skip-compaction --max-wait 60s --seed 73019454 --rate 5500 --warm-up 10s --duration 80s --json

Bold is a miss. The wait is summed over the 32 cores and the whole run, of 272 to 338 s with its load.

| | ca3a802a | e39b1917 |
|---|---|---|
| Every condition met | yes, **no**, yes | yes, **no**, yes |
| Waited for the host, in s | 4.5, 244.1, 7.1 | 37.4, 124.6, 0.8 |
| Processor time a query, in µs | 1,169, 1,307, 1,170 | 1,206, 1,613, 1,269 |
| Of that, query nodes | 589, 654, 575 | 605, 812, 662 |
| Gateways | 424, 479, 441 | 441, 580, 452 |
| Stream nodes | 87, 98, 90 | 92, 125, 92 |
| Cores busy, of 8 | 6.4, 7.1, 6.4 | 6.6, 7.4, 7.0 |
| Strong p99, in ms | 42.0, **failed**, 47.8 | 75.9, **failed**, 76.5 |
| Session p99 | 39.8, **failed**, 43.5 | 72.3, **failed**, 76.1 |
| Bounded p99 | 39.5, **failed**, 44.5 | 72.8, **failed**, 74.6 |
| Insert p99 | 32.0, 94.5, 37.7 | 51.6, 129.1, 47.7 |
| Delete p99 | 39.4, 120.9, 46.2 | 67.3, **161.4**, 60.9 |
| Recall | 0.980, 0.983, 0.981 | 0.983, 0.988, 0.986 |
| Query nodes visited | 1.69, 1.97, 1.73 | 1.75, 2.01, 1.78 |
| Failed calls in the window | 0, 6,082, 0 | 0, 74,547, 0 |
| Rows rewritten for each inserted | 1.12, 1.14, 1.14 | 1.11, 1.12, 1.11 |

"Failed" means that over 1% of those calls failed, which the report shows as a p99 of 5,001 ms. In both such runs the first failure was a gateway's refusal for overload.
A failure ranks as the timeout however soon it came, so [our earlier reading](cost-of-the-fixes-after-9c5d3a5.md) of 5 s as slow refusals had no evidence.
All the failures were queries, except 111 inserts of e39b1917. It answered 4,580 queries a second in that run, which raises its time for each. No run gave a wrong answer.
Compaction was uneven in every run: 0.4 to 0.5 in the window's first third, and 1.4 to 1.6 in the others.

### Where the difference is

The passing runs differ by 3% and 8%, or 68 µs on average. Query nodes have 52 µs of that, gateways 14 and stream nodes 4.

- No cure changes the query nodes' own code, the index or the calibration. A search with no filter gains only a few comparisons in the gateway.
- Recall and visits were higher with the cures in every round. Among the passing runs, the one with the highest recall cost the query nodes most.
  So the likely cause is that those clusters calibrated themselves to probe more cells. We did not record the probes, or take a profile.
- That varies without any cure: [one earlier program](cost-of-the-fixes-after-9c5d3a5.md) took from 1,071 to 1,377 µs, at recalls of 0.980 to 0.986.
- The passing runs with the cures ended 33 and 35 s sooner, so their windows began sooner after the start. We do not know why, or whether calibration had settled less.

Three runs cannot tell chance from a cost of a few percent. The next comparison should record the probes, and fix `nprobe` in one pair of runs.
At this rate the cluster has little to spare: the p99 rises steeply above 6.5 busy cores, and a busy host overloads either build.

## At 10M rows again, with the stamps

The first comparison was noisy, and e39b1917 lacked the stamps. So we alternated ca3a802a and d24f5c54, on a fresh machine of that kind and with a fresh seed.

    scripts/tidewater-run.sh 8 --rows 10000000 --skip-compaction --max-wait 30s --seed 58260931 --rate 5500 --warm-up 10s --duration 80s --json

We had planned four runs of each with the first comparison's flags, but had half an hour. So there are three of each, and `--max-wait` is 30 s instead of 60.
In all six runs that wait ended while the load was still being indexed. Compare the builds within a table, and not one table with the other.

| | ca3a802a | d24f5c54 |
|---|---|---|
| Every condition met | yes, yes, yes | yes, yes, yes |
| Waited for the host, in s | 1.03, 0.57, 0.67 | 0.69, 0.66, 1.07 |
| The whole run, in s | 311, 261, 271 | 271, 271, 281 |
| Processor time a query, in µs | 1,188, 1,091, 1,128 | 1,104, 1,097, 1,229 |
| Of that, query nodes | 608, 549, 554 | 553, 527, 627 |
| Gateways | 429, 394, 417 | 400, 405, 446 |
| Stream nodes | 86, 88, 89 | 84, 100, 90 |
| Index nodes | 55, 50, 57 | 57, 54, 53 |
| Meta nodes | 11, 10, 11 | 10, 11, 11 |
| Cores busy, of 8 | 6.5, 6.0, 6.2 | 6.1, 6.0, 6.8 |
| Strong p99, in ms | 47.1, 35.8, 43.1 | 38.2, 32.5, 55.8 |
| Session p99 | 44.3, 32.2, 38.8 | 32.9, 27.7, 54.0 |
| Bounded p99 | 44.9, 32.3, 39.3 | 33.1, 27.8, 53.0 |
| Insert p99 | 36.0, 30.1, 42.8 | 43.9, 28.4, 42.3 |
| Delete p99 | 45.4, 36.4, 52.6 | 50.6, 35.3, 52.3 |
| Recall | 0.982, 0.983, 0.978 | 0.980, 0.981, 0.981 |
| Query nodes visited | 1.68, 1.58, 1.58 | 1.59, 1.56, 1.71 |
| Cells probed a query | 274, 237, 233 | 245, 227, 259 |
| The first reading of that, and the last | 306 to 248, 308 to 220, 262 to 231 | 351 to 230, 294 to 214, 318 to 243 |
| Failed calls in the window | 0, 0, 0 | 0, 0, 0 |
| Rows rewritten for each inserted | 1.12, 1.13, 1.11 | 1.16, 1.11, 1.16 |

The cells are the gateways' mean `tidewater_search_nprobe`, read every 10 s. Each run gave nine readings, and the table has the mean of the last eight, which roughly cover the window.
No run gave a wrong answer. Compaction was uneven again: 0.4 to 0.5 in the first third, and 1.4 to 1.6 in the others.

**The third run of d24f5c54 reported at least one failed call outside the window.** We kept neither the count nor the error, so its cause is unknown. No other run reported one.

### What the probes show

- The 8% did not come back. With the cures the median is 2% lower and the mean 1% higher, while one build's runs differ by 9% and the other's by 12%. The costliest run was one with the cures.
- The query nodes' time mostly follows the probes. The two runs that probed most, one of each build, cost most, and the one that probed least cost least.
  Divided by the cells, it is 2.22, 2.32 and 2.38 µs for ca3a802a, and 2.25, 2.33 and 2.42 with the cures.
- Calibration had not settled when the windows began: the probes fell by 12 to 34% during a run.
- So calibration varies enough to explain a difference like the first comparison's. That does not prove that it did, since those runs have no count of probes. Nor have we run a pair with a fixed `nprobe`.
- We had taken higher recall as a sign of more probes. These runs do not bear that out: the highest recall came with 237 cells, and the lowest with 233.

## At 1M rows, as pymilvus

Bug 807's cure checks only writes that have a send time and no retry ID, which the standard workload does not send.
This comparison, on another machine of that kind, is of 6c87d171. That also has the stamps of rows, which e39b1917 lacks.

    scripts/tidewater-run.sh 8 --rows 1000000 --as-pymilvus --max-wait 10s --seed 73019455 --rate 4000 --warm-up 5s --duration 20s --waive compaction --json

| | ca3a802a | 6c87d171 |
|---|---|---|
| Every condition met | yes, yes, yes | **no**, yes, yes |
| Waited for the host, in s, in runs of 50 to 61 s | 31.5, 24.0, 5.9 | 91.5, 3.8, 1.7 |
| Processor time a query, in µs | 1,297, 1,281, 1,273 | 1,321, 1,294, 1,252 |
| Of that, gateways | 507, 501, 500 | 515, 505, 487 |
| Stream nodes | 202, 193, 227 | 164, 204, 229 |
| Strong p99, in ms | 38.4, 66.8, 21.6 | **125.6**, 33.7, 20.9 |
| Session p99 | 34.2, 55.6, 15.8 | **109.2**, 29.1, 15.5 |
| Bounded p99 | 33.7, 56.7, 15.8 | **111.2**, 29.0, 15.5 |
| Insert p99 | 35.1, 50.7, 21.0 | 99.3, 33.4, 19.2 |
| Delete p99 | 44.1, 67.7, 26.7 | 144.5, 39.8, 23.6 |
| Recall | 0.983, 0.984, 0.986 | 0.985, 0.987, 0.985 |
| Failed calls | 0, 0, 0 | 0, 0, 0 |
| Rows rewritten for each inserted | 1.41, 1.42, 1.29 | 1.62, 1.34, 1.43 |

The medians differ by 1%, which is within ca3a802a's range. The run that missed waited longest for its host.
The waiver was not needed, but the load's own indexing and compaction had not ended when we stopped waiting, so this is no steady state.

## Each cure by itself

These are from the cures' own entries. No cure was switched off by itself under the standard workload.

| Cure | Who pays | Cost |
|---|---|---|
| [A name keeps its takedowns](../api/a-name-keeps-its-takedowns.md#what-it-costs) | A switch or a rename | 16 bytes read for each key on record. With a store that takes 100 ms, [one switch](../reviews/review-of-names-and-imports.md) took 11.7 s against 10.2, and one rename 15.9 against 11.7, on a busy machine |
| [A file never overrules a takedown](../handoff/imports-and-takedowns.md#cost) | An import | 12.7 to 15.5 processor seconds for 500,000 rows, against 14.3 to 16.0, on a very busy machine |
| [Forced recovery needs proof](../log/force-needs-proof.md#what-it-costs) | That command | 8.6 s less for stopped nodes, and up to 4 s more in each of two checks for silent ones |
| [Stamps](../api/row-stamps.md#cost) | A collection that has or is a successor | About 13 bytes a row, by arithmetic, and a Strong read for each plain copy. Not timed |
| [Late copies](../api/late-copies.md#cost) | A plain write to a successor's own name after its switch | Two Strong reads. Not timed |
| [A proxy's copy of a write](../bugs/bug-807-proxy-resends-a-write.md#cost) (807) | A write with a send time and no retry ID | 146 to 179 ns on a busy machine, 9 bytes in the log, and up to 4 MB for each replica |
| [Upserts keep their partition](../api/upserts-keep-partitions.md#what-it-costs) | An upsert that names none, where there are named partitions | A read by key for each 1,024 rows. Not timed |
| [Missing JSON members](../api/json-unknown.md#what-it-costs) (775) | A filter on JSON | A test of type for each value that fails its comparison. Not timed |
| [Repair of bans](../log/repairing-bans.md#what-it-costs) | A shard with bans | A listing for each check. Writes pause during a repair. Not timed |
