# What the fixes after 9c5d3a5 cost

At 10M rows, a query takes 11 to 22% more processor time. In the worst comparison, two runs of three missed the p99 of 80 ms.

## At 10M rows

We alternated 9c5d3a5 and ad84059c three times, on a virtual AMD EPYC with 32 cores and no AVX-512:

    scripts/tidewater-run.sh 8 --rows 10000000 --skip-compaction --max-wait 60s --seed 20270109 --rate 5500 --warm-up 10s --duration 40s --json

| | 9c5d3a5 | ad84059c |
|---|---|---|
| Processor time a query, in µs | 1,023, 1,001, 1,022 | 1,153, 1,174, 1,117 |
| Strong p99, in ms | 22.4, 26.6, 19.9 | 43.2, 48.8, 39.1 |
| Session p99 | 17.2, 22.1, 14.8 | 41.9, 44.8, 35.1 |
| Bounded p99 | 17.0, 22.3, 14.7 | 40.9, 45.1, 34.7 |
| Insert p99 | 31.8, 24.9, 18.2 | 32.3, 39.5, 32.7 |
| Delete p99 | 34.9, 31.4, 24.1 | 40.6, 49.1, 39.5 |
| Recall | 0.964, 0.966, 0.974 | 0.985, 0.985, 0.984 |
| Waited for the host, in s | 3.9, 9.4, 0.5 | 0.8, 4.6, 0.6 |

No call failed, and every p99 was within its limit. No run is a formal pass, since each rewrote only 0.76 to 0.84 rows for each one inserted, so this is no steady state.
The query nodes went from 2.42 cores to 3.18. That fits the margin of recall, but we did not isolate it.

The same command later alternated 9c5d3a5 and 79e74303, with seed 20270110:

| | 9c5d3a5 | 79e74303 |
|---|---|---|
| Processor time a query, in µs | 1,050, 959, 1,010 | 1,188, 1,377, 1,237 |
| Strong p99, in ms | 31.9, 21.2, 23.7 | 50.5, **199.7**, **92.3** |
| Session p99 | 26.2, 15.1, 18.0 | 47.4, **193.7**, **90.4** |
| Bounded p99 | 26.3, 15.4, 18.1 | 46.9, **201.2**, **94.3** |
| Insert p99 | 29.7, 23.3, 24.9 | 40.2, 74.6, 55.2 |
| Delete p99 | 36.7, 29.0, 30.3 | 50.1, 96.6, 70.3 |
| Recall | 0.969, 0.967, 0.964 | 0.985, 0.986, 0.986 |
| Failed calls | 0, 0, 0 | 0, **777**, 0 |
| Waited for the host, in s | 21.0, 1.2, 3.7 | 5.9, 10.5, 0.8 |

Compaction was again below the standard, at 0.71 to 0.82. The new code kept 6.5 to 7.6 of the 8 cores busy, which may explain its latencies.
The failed calls were all queries, and that run's p99.9 was their timeout of 5 s. An overloaded cluster should refuse them sooner, so that is a lead. We did not find out which fixes added to the cost.

With `--duration 80s`, compaction reached the standard, at 1.09 to 1.14. Every run then met every condition, and no call failed:

| | 9c5d3a5 | 2e07c86e |
|---|---|---|
| Processor time a query, in µs | 1,004, 1,049, 987 | 1,117, 1,132, 1,071 |
| Strong p99, in ms | 22.8, 26.8, 23.1 | 37.3, 41.3, 32.1 |
| Session p99 | 17.4, 21.8, 17.2 | 33.8, 36.7, 27.2 |
| Bounded p99 | 17.0, 21.8, 17.6 | 33.3, 36.9, 27.5 |
| Insert p99 | 22.2, 25.1, 21.8 | 30.5, 33.9, 28.2 |
| Delete p99 | 27.1, 30.7, 27.3 | 37.2, 42.4, 33.8 |
| Recall | 0.963, 0.975, 0.967 | 0.980, 0.983, 0.980 |
| Waited for the host, in s | 0.7, 0.6, 0.6 | 0.6, 0.9, 0.8 |

That is 11% by the medians, nearly all in the query nodes. The program is 79e74303's, so the host, or the shorter window, may explain its worse runs above.

The same again for 6e3d82b4, which lacks only the working fix of 985, gave 13%. Every condition was met, and no call failed:

| | 9c5d3a5 | 6e3d82b4 |
|---|---|---|
| Processor time a query, in µs | 977, 1,012, 1,038 | 1,142, 1,119, 1,169 |
| Strong p99, in ms | 20.2, 23.9, 25.8 | 40.5, 38.8, 44.4 |
| Session p99 | 14.3, 18.1, 19.2 | 36.4, 34.7, 42.6 |
| Bounded p99 | 14.3, 18.2, 19.3 | 36.4, 35.1, 43.0 |
| Insert p99 | 20.2, 23.4, 27.5 | 33.9, 32.2, 34.0 |
| Delete p99 | 25.6, 29.5, 32.5 | 40.8, 40.1, 43.1 |
| Recall | 0.960, 0.966, 0.967 | 0.983, 0.980, 0.986 |
| Waited for the host, in s | 0.8, 2.3, 2.3 | 0.6, 1.2, 0.7 |

## At 1M rows

An earlier comparison ran on a virtual machine whose host was busy, so its latencies show the host.

It alternated 9c5d3a5 and 2622e776 on the standard workload: 1M rows, 4,000 queries a second, 8 cores of an AMD EPYC, and windows of 20 s.
The wait is summed over the machine's 32 virtual cores, in runs of 58 to 79 s.

| Build | Waited for the host, in s | Strong p99, in ms | Delete p99 | Queries a second of a busy core | Recall |
|---|---|---|---|---|---|
| 9c5d3a5 | 347, 158, 142 | 412, 22, 79 | 406, 28, 101 | 990, 830, 929 | 0.970, 0.974, 0.968 |
| 2622e776 | 244, 74, 253 | 154, 44, 5,001 | 187, 49, 251 | 865, 833, 824 | 0.985, 0.984, 0.988 |

By the medians, a query takes about 11% more processor time. The likely cause is the margin of recall (bugs 332 and 455), which probes 45 to 58% more cells in replays.
In the last run, queries reached their timeout of 5 s. Nothing shows that the host alone caused that, so it is a lead.

## Other costs

Each bug's file has its own. The largest are these:

- With stateless gateways, each delete's reply waits 50 ms (490).
- A switch with forwarding scans both collections on one gateway. A million rows took 19 s, so billions would take days.
- After 8 s without the store, a shard with one replica down refuses takedowns (131).
