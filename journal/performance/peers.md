# Milvus under the same workload

What does the closest peer do on the same cores, with the same churn and recall? We ran **Milvus 2.3.5** standalone,
the full server that PyPI's `milvus` package ships, with RocksMQ and embedded etcd. We wanted 2.3.9, but pip offers
nothing past 2.3.5 for this platform. It is an old release, and later ones may do better.

    scripts/milvus-run.sh 8 --rows 1000000 --rate 700 --warm-up 5s --duration 45s

## On a quieter machine

One sweep of 30 s windows at 1M rows, on 8 vCPUs of an AMD EPYC Milan that nothing else used. It
supersedes the figures further down, and is what [docs/performance.md](../../docs/performance.md) compares with.

| Rate | p99 ms: strong, session, bounded, insert | Recall | CPU ms a query |
|---|---|---|---|
| 500 | 51, 35, 12, 11 | 0.961 | 5.5 |
| 700 | 52, 36, 15, 12 | 0.954 | 5.7 |
| **900** (113 a core) | 74, 46, 32, 29 | 0.959 | 6.8 |
| 1,200, as a second segment appeared | 14% failed | 0.955 | 7.7 |

Tidewater passed at 5,700 on that kind of machine, or 713 a core: 6.3 times as many. Against the most
generous figure below, 190 a *busy* core on another processor, its 950 to 975 a busy core is 5 times.

## The first figures, on a busy machine

At 1M rows of 128 dimensions on 8 cores, with recall@10 at 0.95 or more:

| | Queries/s a core |
|---|---|
| Meeting every limit | **not shown**: no run at 1M did |
| Nearest to it: every latency limit but Strong's, at 89.5 ms | **88** |
| Highest rate kept up without failures, ignoring latency | **149** |
| Most generous: per *busy* core, in the cheapest run | **190** |

Compare against 190 to be safe. Milvus spent 5.3 ms or more of CPU a query in every run, so 8 cores cannot be
expected to give more, whatever the latency. It used 1,200 to 2,100 bytes of memory a row.

**The machine was busy throughout**, with a load average of 5 to 126 on 32 cores, and other work ran on Milvus's
cores. The latencies below are worse than Milvus deserves, and the run at 700 would plausibly pass on a quiet machine.
CPU a query suffers less, but shared caches inflate it too. We did not run 10M rows.

In Milvus's favour, it keeps one copy of the log and one of the data, where Tidewater keeps three and two. It also
returned rows whose delete had been acknowledged, 120 to 627 times a run. It never did so at Strong or against a
session's own token, so it broke no promise of its own, and that condition is waived. So are `steady` and
`compaction`: the better runs below ended before any segment was sealed.

## Every run at 1M

The index is HNSW (M 16, efConstruction 100, ef 64 to 80) unless stated. "Others" is the cores, of Milvus's 8, that
other work used during the whole command, load included. Each line is one run.

| Set-up | Rate | Window | p99 ms: strong, session, bounded, insert | Recall | CPU ms a query | Others |
|---|---|---|---|---|---|---|
| Default seals, interim index of 128 lists | 400 | 60 s | 539, 270, 10, 8 | 0.946 | 5.9 | not read |
| | 600 | 40 s | 363, 151, 12, 10 | 0.954 | 5.7 | 0.2 |
| | 1,200 | 30 s | 247, 126, 105, 97 | 0.956 | 6.1 | 0.6 |
| Seals every 35,000 rows | 1,000 | 90 s | 365, 263, 280, 103 | 0.968 | 7.1 | not read |
| | 800 | 90 s | 2% of queries timed out | 0.957 | 7.9 | 1.5 |
| | 500 | 60 s | 168, 100, 76, 58 | 0.964 | 9.7 | 0.9 |
| The same with SCANN (32 of 1,024 lists, 40 reranked) | 1,000 | 60 s | 1,118, 1,055, 1,058, 247 | 0.955 | 6.5 | 1.2 |
| Default seals, interim index of 32 lists (the script's) | 750 | 45 s | 300, 212, 202, 90 | 0.965 | 5.3 | 3.0 |
| | 600 | 45 s | 211, 159, 160, 50 | 0.956 | 6.5 | 3.4 |
| ...with a seal inside the window | 450 | 100 s | 492, 403, 446, 86 | 0.963 | 10.3 | 3.0 |
| ...by the command above | 700 | 45 s | 90, 46, 37, 34 | 0.966 | 6.4 | not read |

## The tuning

- `proxy.timeTickInterval` is 20 ms, not 200. A Strong query waits for the next tick, so the default cannot meet 80 ms.
  At 20 its median is about 33 ms.
- `common.gracefulTime` is 2,000 ms, Tidewater's default bound.
- `segment.maxSize`, `expansionRate` and `compaction.max.segment` make the million rows one full segment. That is the
  cheapest to search, and compaction no longer rebuilds its index to squeeze a small segment in, as it did in the first
  runs with small seals. Scale `maxSize` with the rows.
- `chunkRows` is 8,192, not 128, on the guess that fewer chunks scan faster. We did not measure it alone.
- We guessed that growing segments would be scanned in full and should be sealed early. That was wrong: small seals
  cost more, in index builds and merges, than they saved. Sealing by `segment.maxLife` did nothing under steady inserts.
- With default seals, Strong and Session queries stalled once for 0.7 to 1 s, some 25,000 rows into the growing segment.
  We took that for the training of its interim index, and cut the index from 128 lists to 32. The worst Strong query
  then took 240 ms in the last run.
