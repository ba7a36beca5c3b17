# One machine, against 5685f9e

The goals were a highest passing rate of 1.4 times that of 5685f9e at 10M rows of 128 dimensions, and at 1M rows of 768 dimensions 1.5 times for k = 10 and twice for k = 100.
`tidewater up` was also to load 10M rows within 10 GB of memory and 15 GB of disk, and searches were to keep their p99 while a backfill doubles a collection.

**All three goals for the rate were missed.** At 10M rows the gain was 1.16 and 1.10 times in two rounds, and in the third the new build passed nothing. At 768 dimensions the best rounds gave 1.08 times for k = 10, and 1.56 for k = 100.
The load met its limits twice. A backfill kept the p99 at 3,500 queries a second, and did not at 5,000.

## The method, and why

Earlier comparisons ran short windows on a freshly loaded collection. That is unfair here, because 5685f9e compacts nothing for minutes after a load, while later builds [start at once](../handoff/load-memory.md#waves).
So [highest-rate.py](../../scripts/highest-rate.py) first ages a collection. Each build loads 6M rows, and the standard workload grows them to 9M, with the same fresh seed and rate. In the thirds of that time
5685f9e replaced 2, 56 and 72 segments, and the new build 37, 41 and 70. The cluster is then stopped, and every turn starts from a copy of it.

A turn gives the cluster six pinned cores, and the load generator the others. One build of the generator, 344511e, drives both. After 45 s of warming up, it runs windows of 60 s at rates that are multiples of 5% apart,
until one passes and the next above it misses, or it has used its windows (five in the first round, and three later). A window with a failed call is followed by a new copy. The builds take turns three times.

5685f9e has no metric of rows rewritten, so for both builds the script divides the bytes of new base files by the bytes offered for insertion. That is the column "Rewritten" below. Where the new build's own metric is there to compare, it reads
a tenth to a quarter higher, perhaps because it also counts the rows that a compaction moves elsewhere or drops.

The condition `steady` was waived, because a restarted process's memory is still growing. It was met in every window at 10M rows all the same.

**A mistake on the way.** Our first restarts left the cluster without writes while its query nodes loaded. After six quiet seconds it compacts ahead of need: 13 segments were replaced in two seconds, which the next window was then spared.
The script now sends 20 queries a second, with their writes, from the moment of the restart. The first round under [what limits the rate](#what-limits-the-rate), and 5685f9e's first turns at 768 dimensions, began before that change.

With both builds compiled by `go build -o NAME ./cmd/tidewater`, on a machine with 32 cores and 60 GB of free disk:

    seed=$RANDOM
    for b in old new; do
      scripts/highest-rate.py age $b.d ./$b ./new --cores 12 --seed $seed --load 6000000 --rows 9000000 --rate 8000
    done
    for windows in 5 3 3; do
      scripts/highest-rate.py find old.d ./old ./new --rate 4400 --windows $windows --most-rows 11200000 --waive steady
      scripts/highest-rate.py find new.d ./new ./new --rate 6200 --windows $windows --most-rows 11200000 --waive steady
    done

In all the tables, passes are in bold. The p99s are of strong, session and bounded queries, inserts and deletes, and a dash means that over 1% of those calls failed. No window had a wrong answer, apart from four that are marked as spoilt and explained there.

## Ten million rows

The machine had 32 vCPUs of an AMD EPYC Milan (AVX2) and ran nothing else, on a shared host. The seed was 809040263, and the collections had 192 to 216 segments.

| Round | Build | Queries/s | Rows | p99 ms | Failed calls | Recall | CPU ms a query | Cores busy | Segments replaced | Rewritten |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 5685f9e | **4,400** | 9.47M | 36, 31, 32, 30, 38 | 0 | 0.965 | 1.04 | 4.6 | 27 | 2.1 |
| 1 | 5685f9e | 4,850 | 9.94M | 993, 921, 707, 64, 87 | 2,714 | 0.963 | 1.08 | 5.2 | 39 | 2.6 |
| 1 | 5685f9e | **4,620** | 9.50M | 69, 67, 67, 45, 57 | 0 | 0.958 | 1.06 | 4.9 | 30 | 2.3 |
| 1 | 344511e | 6,200 | 9.68M | -, -, -, 61, 79 | 4,157 | 0.965 | 0.85 | 5.3 | 39 | 2.1 |
| 1 | 344511e | **5,360** | 9.58M | 73, 70, 72, 45, 58 | 0 | 0.962 | 0.87 | 4.7 | 35 | 2.2 |
| 1 | 344511e | 5,620 | 10.14M | 109, 100, 99, 55, 76 | 0 | 0.957 | 0.88 | 5.0 | 30 | 1.8 |
| 2 | 5685f9e | **4,620** | 9.50M | 39, 30, 31, 51, 55 | 0 | 0.959 | 1.02 | 4.7 | 28 | 2.1 |
| 2 | 5685f9e | **5,090** | 10.00M | 70, 65, 66, 132, 127 | 0 | 0.960 | 1.02 | 5.2 | 39 | 2.3 |
| 2 | 5685f9e | 5,350 | 10.53M | 92, 84, 82, 174, 198 | 0 | 0.955 | 1.01 | 5.4 | 28 | 1.5 |
| 2 | 344511e | **5,360** | 9.58M | 55, 52, 52, 41, 52 | 0 | 0.960 | 0.90 | 4.8 | 36 | 2.3 |
| 2 | 344511e | **5,620** | 10.14M | 79, 78, 77, 53, 72 | 0 | 0.958 | 0.89 | 5.0 | 25 | 1.5 |
| 2 | 344511e | 5,900 | 10.72M | 234, 189, 186, 75, 101 | 2,655 | 0.960 | 0.94 | 5.5 | 29 | 1.5 |
| 3 | 5685f9e | 5,090 | 9.55M | -, 365, -, 74, 96 | 3,023 | 0.969 | 1.06 | 5.3 | 32 | 2.3 |
| 3 | 5685f9e | 4,400 | 9.47M | 61, 55, 57, 176, 176 | 0 | 0.960 | 1.06 | 4.7 | 28 | 2.2 |
| 3 | 5685f9e | **3,990** | 9.90M | 31, 25, 25, 29, 36 | 0 | 0.957 | 1.12 | 4.5 | 32 | 2.6 |
| 3 | 344511e | 5,620 | 9.61M | 240, 252, 268, 73, 95 | 2,867 | 0.962 | 0.92 | 5.1 | 34 | 2.0 |
| 3 | 344511e | 4,860 | 9.53M | 131, 123, 122, 66, 87 | 424 | 0.967 | 1.02 | 5.0 | 28 | 2.1 |
| 3 | 344511e | 4,200 | 9.46M | 106, 99, 98, 58, 87 | 0 | 0.961 | 1.09 | 4.6 | 18 | 1.5 |

**The ratios are 1.16 and 1.10, and in the third round the new build passed nothing.** In that turn its CPU a query rose from 0.92 to 1.09 ms, as the rate fell, and the machine's processors waited 8.4 s for the host's,
against 0.5 to 2.3 s in the other turns. So a neighbour is the likely cause, but we cannot exclude the build. 5685f9e's miss at 4,400 in that round was of writes alone.

In the first two rounds a query cost 0.86 to 0.94 ms against 1.01 to 1.09, which is about 15% less. The old build passed with up to 5.2 cores busy, and the new with up to 5.0. Its bounded median was 9 to 11 ms in the passing windows, against 5 to 7,
which fits [sending calls on a 4 ms clock](../cluster/batching.md). So a part of the saving in CPU is lost to latency.

344511e lacks two later changes that could matter: [the log's stalls](../log/log-stalls.md) and a higher floor for the gateway's limiter (1dcc3db). This series was not repeated with them. Two of the new build's misses had no
refusals and writes well within their limit, so we do not expect either change to close the gap.

## What limits the rate

These runs of the new build were on an 8-core EPYC virtual machine with AVX-512, with another seed (1198764647). Its collection was compacted at only half the rate of the series above, and every node was profiled in the first round.

| Round | Build | Queries/s | Rows | p99 ms | Failed calls | Recall | CPU ms a query | Cores busy | Segments replaced | Rewritten |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 344511e | 7,000 | 9.77M | -, -, -, 75, 90 | 57,106 | 0.964 | 0.95 | 5.8 | 22 | 1.1 |
| 1 | 344511e | 6,050 | 9.67M | -, -, -, 74, 91 | 37,094 | 0.960 | 0.98 | 5.3 | 18 | 1.1 |
| 1 | 344511e | **5,220** | 9.57M | 79, 74, 75, 52, 69 | 0 | 0.962 | 0.97 | 5.1 | 15 | 1.0 |
| 2 | looser | 6,600 | 9.72M | -, -, -, 125, 153 | 18,411 | 0.966 | 0.90 | 5.7 | 20 | 1.1 |
| 2 | 344511e | 6,600 | 9.72M | -, -, -, 69, 85 | 39,564 | 0.966 | 0.95 | 5.7 | 20 | 0.9 |
| 3 | looser | 7,000 | 9.77M | -, -, -, 137, 170 | 43,194 | 0.963 | 0.92 | 5.8 | 22 | 1.0 |
| 3 | 344511e | 7,000 | 9.76M | -, -, -, 94, 94 | 32,311 | 0.963 | 0.88 | 5.7 | 23 | 1.1 |

At 5,220 queries a second, query nodes used 2.3 cores, gateways 2.0, stream nodes 0.5 and index nodes 0.2. A search probed about 180 cells. No one cost dominates:

| Role | Shares of its profile |
|---|---|
| Query nodes | Scanning signs 29%; reranking about 20%, and prefetching, mostly for that, 13%; applying deltas and views 10%; system calls 8% |
| Gateways | Routing 27%; inserts 10%, most of it tagging; allocation 9%; system calls 6% |

**Refusals come a little early.** At 6,050 a second a tenth of the searches were refused for "more calls than processor time", with 5.3 of the six cores busy. The limiter's floor was 64 reads for a gateway, and since calls leave
in batches, nearly that many are inside in normal running. We guessed that this cost much of the rate, and tried a build, "looser" above, with three times the floor and twice the run queue. It refused half as many calls at 6,600 and more at 7,000,
and deletes then missed their limit. The cores were 94% busy or more in all four windows, so they show only that the limiter is not what stands between this build and those rates. It was not tried nearer the knee.

## A million rows of 768 dimensions

Each k had an 8-core EPYC virtual machine with AVX-512, with two cores for the generator. The collections were grown from 550,000 rows to 850,000 (k = 10, seed 198585718) or 900,000 (k = 100, seed 512628068), and every window began from a new copy.
With about 20 segments, compaction is too lumpy for a short window, so `compaction` was waived too. The new build usually rewrote more than the old in these windows, which counts against it.

**These machines were noisy.** The old build's CPU a query at k = 100 ranged from 2.9 to 5.3 ms within a quarter of an hour. Single rounds therefore say little, and few of the limits are bracketed to 5%.

    scripts/highest-rate.py age new.d ./new ./new --seed $seed --dim 768 --loaders 8 --load 550000 --rows 850000 --rate 1600
    scripts/highest-rate.py find new.d ./new ./new --k 10 --rate 3000 --window 30 --warm 21 --windows 2 --recall-samples 600 --waive steady,compaction

### After the log's stalls were mended

The new build is e575fdf, on the collections that 344511e had aged. Windows were of 30 s, and a turn had two. First k = 10:

| Round | Build | Queries/s | Rows | p99 ms | Failed calls | Recall | CPU ms a query | Cores busy | Segments replaced | Rewritten |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | e575fdf | 3,000 (spoilt) | 1.02M | -, -, -, 363, 542 | 1,751 | 0.955 | 1.76 | 5.1 | 5 | 1.1 |
| 1 | e575fdf | 2,590 (spoilt) | 1.00M | 155, 132, 129, 109, 114 | 0 | 0.962 | 1.76 | 4.6 | 6 | 1.8 |
| 2 | 5685f9e | 2,000 (spoilt) | 0.96M | 64, 60, 60, 86, 105 | 0 | 0.961 | 2.23 | 4.5 | 6 | 1.6 |
| 2 | 5685f9e | 1,900 (spoilt) | 0.95M | 35, 19, 20, 72, 74 | 0 | 0.961 | 2.13 | 4.1 | 5 | 1.6 |
| 2 | e575fdf | **2,350** | 0.98M | 58, 54, 53, 47, 56 | 0 | 0.961 | 1.79 | 4.2 | 5 | 1.9 |
| 2 | e575fdf | 2,860 | 1.01M | -, -, -, 169, 224 | 1,988 | 0.961 | 1.92 | 5.4 | 5 | 1.2 |
| 3 | 5685f9e | **1,730** | 0.94M | 40, 25, 26, 110, 87 | 0 | 0.970 | 2.41 | 4.2 | 1 | 0.4 |
| 3 | 5685f9e | **2,100** | 0.96M | 60, 54, 56, 89, 91 | 0 | 0.964 | 2.29 | 4.8 | 1 | 0.3 |
| 3 | e575fdf | 2,350 | 0.98M | 116, 96, 97, 61, 71 | 0 | 0.963 | 2.10 | 5.0 | 5 | 1.9 |
| 3 | e575fdf | **2,240** | 0.98M | 80, 69, 70, 50, 62 | 0 | 0.963 | 2.10 | 4.7 | 5 | 1.9 |

And k = 100:

| Round | Build | Queries/s | Rows | p99 ms | Failed calls | Recall | CPU ms a query | Cores busy | Segments replaced | Rewritten |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 5685f9e | **1,150** | 0.96M | 35, 36, 37, 66, 75 | 0 | 0.962 | 3.85 | 4.4 | 1 | 0.8 |
| 1 | 5685f9e | 1,330 | 0.97M | 654, 478, 445, 151, 154 | 42 | 0.954 | 4.17 | 5.6 | 5 | 1.4 |
| 1 | e575fdf | 1,750 | 0.99M | 554, 422, 400, 104, 126 | 79 | 0.965 | 3.10 | 5.4 | 5 | 2.2 |
| 1 | e575fdf | 1,510 | 0.98M | 198, 177, 176, 56, 68 | 0 | 0.964 | 3.43 | 5.2 | 4 | 0.9 |
| 2 | 5685f9e | 1,150 | 0.96M | 161, 156, 150, 92, 128 | 0 | 0.962 | 4.70 | 5.4 | 1 | 0.4 |
| 2 | 5685f9e | 1,100 | 0.96M | 110, 100, 99, 116, 92 | 0 | 0.963 | 4.78 | 5.3 | 2 | 0.9 |
| 2 | e575fdf | 1,370 | 0.97M | 176, 158, 162, 44, 61 | 0 | 0.966 | 3.61 | 4.9 | 4 | 1.0 |
| 2 | e575fdf | 1,310 | 0.97M | 143, 135, 135, 38, 50 | 0 | 0.968 | 3.71 | 4.8 | 3 | 1.1 |
| 3 | 5685f9e | 990 | 0.95M | 92, 77, 74, 112, 116 | 0 | 0.959 | 5.01 | 5.0 | 1 | 0.4 |
| 3 | 5685f9e | 950 | 0.95M | 137, 117, 121, 101, 115 | 0 | 0.958 | 4.86 | 4.7 | 3 | 1.0 |

At k = 10 only the third round is whole, and its ratio is at most 1.07, since the old build's last window passed. The old build rewrote a sixth as much as the new in that round. At k = 100 the new build passed no window and the old only one,
as the machine slowed by a quarter. There the new build took a quarter less CPU a query. Its third turn was lost when the machine's files were cleared for other work.

**The spoilt windows reported broken promises, missed takedowns or wrong answers, in both builds.** The old build's cluster had failed to start in round 1, and the script left its writer of 20 queries a second running. For five minutes
that writer inserted and deleted in whichever cluster had the port, unknown to the benchmark. The four windows are exactly those whose clusters were up within the five minutes. Their full reports were lost with the machine's files, so we staged the same thing on a small collection,
and the same three conditions were missed. The script now stops its writer. By latency alone, the old build's two would have passed, and the new build's would not.

An [earlier comparison](../log/log-stalls.md#against-5685f9e), in windows of 15 s on freshly loaded collections and with no recall samples, gave 1.65 times at k = 10 and 1.43 at k = 100. We could not repeat the first of those here.

### Before that

344511e still [stalled its log](../log/log-stalls.md) whenever it sealed wide rows. Windows were of 40 s. At k = 10 it was no faster than the old build, and we stopped its last turn to take the later one.

| Round | Build | Queries/s | Rows | p99 ms | Failed calls | Recall | CPU ms a query | Cores busy | Segments replaced | Rewritten |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 5685f9e | **1,900** | 0.98M | 33, 10, 10, 61, 72 | 0 | 0.968 | 1.67 | 3.2 | 2 | 1.5 |
| 1 | 5685f9e | **2,550** | 1.03M | 46, 33, 34, 65, 76 | 0 | 0.955 | 1.74 | 4.5 | 8 | 2.0 |
| 1 | 5685f9e | 2,950 | 1.06M | -, -, -, 216, 274 | 17,378 | 0.959 | 2.25 | 5.7 | 5 | 1.2 |
| 1 | 5685f9e | 2,670 | 1.03M | -, -, -, 172, 220 | 8,695 | 0.965 | 2.27 | 5.6 | 5 | 1.5 |
| 1 | 344511e | 3,200 | 1.08M | -, -, -, 160, 195 | 3,292 | 0.958 | 1.75 | 5.4 | 9 | 1.3 |
| 1 | 344511e | 2,760 | 1.05M | 140, 122, 121, 107, 121 | 0 | 0.958 | 1.77 | 4.9 | 8 | 1.6 |
| 1 | 344511e | 2,510 | 1.03M | 146, 129, 127, 138, 163 | 0 | 0.959 | 1.89 | 4.8 | 7 | 1.6 |
| 1 | 344511e | 2,170 | 1.01M | 116, 94, 91, 122, 128 | 0 | 0.969 | 2.06 | 4.5 | 9 | 2.1 |
| 1 | 344511e | **1,780** | 0.98M | 50, 43, 43, 64, 70 | 0 | 0.964 | 2.16 | 3.8 | 7 | 2.6 |
| 2 | 5685f9e | 2,550 | 1.03M | -, -, -, 164, 218 | 2,198 | 0.957 | 2.12 | 5.3 | 3 | 0.9 |
| 2 | 5685f9e | 2,200 | 1.00M | 249, 228, 228, 122, 147 | 230 | 0.959 | 2.27 | 5.0 | 3 | 1.4 |
| 2 | 5685f9e | **1,900** | 0.98M | 46, 39, 38, 88, 80 | 0 | 0.964 | 2.09 | 4.0 | 3 | 1.1 |
| 2 | 344511e | **1,780** | 0.98M | 37, 26, 27, 78, 85 | 0 | 0.969 | 1.98 | 3.5 | 7 | 2.6 |
| 2 | 344511e | 2,390 | 1.02M | 224, 195, 199, 134, 153 | 289 | 0.964 | 2.01 | 4.8 | 9 | 1.7 |
| 2 | 344511e | **2,060** | 1.00M | 62, 44, 45, 114, 116 | 0 | 0.959 | 2.00 | 4.1 | 8 | 2.2 |
| 3 | 5685f9e | **1,900** | 0.98M | 41, 36, 34, 78, 90 | 0 | 0.959 | 2.18 | 4.1 | 2 | 0.5 |
| 3 | 5685f9e | 2,310 | 1.01M | 262, 269, 269, 165, 203 | 649 | 0.953 | 2.25 | 5.2 | 2 | 1.5 |
| 3 | 5685f9e | **2,090** | 0.99M | 70, 64, 63, 83, 94 | 0 | 0.967 | 2.27 | 4.8 | 3 | 1.3 |
| 3 | 344511e | 2,060 | 1.00M | 100, 80, 83, 103, 116 | 0 | 0.967 | 2.16 | 4.5 | 8 | 1.9 |

At k = 100 the ratios were 1.56, at most 1.01, and 1.48.

| Round | Build | Queries/s | Rows | p99 ms | Failed calls | Recall | CPU ms a query | Cores busy | Segments replaced | Rewritten |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 5685f9e | **950** | 0.96M | 44, 39, 38, 29, 46 | 0 | 0.960 | 4.71 | 4.5 | 0 | 0.0 |
| 1 | 5685f9e | 1,100 | 0.97M | 1324, 1240, 813, 158, 180 | 373 | 0.959 | 4.97 | 5.4 | 5 | 0.7 |
| 1 | 5685f9e | 1,000 | 0.96M | -, -, -, 163, 199 | 557 | 0.963 | 5.34 | 5.3 | 4 | 0.4 |
| 1 | 344511e | 1,800 | 1.02M | -, -, -, 142, 167 | 4,831 | 0.960 | 3.44 | 5.8 | 4 | 1.0 |
| 1 | 344511e | 1,550 | 1.00M | 147, 130, 127, 84, 87 | 0 | 0.962 | 3.43 | 5.3 | 5 | 1.2 |
| 1 | 344511e | **1,410** | 1.00M | 71, 64, 65, 58, 65 | 0 | 0.961 | 3.44 | 4.8 | 2 | 1.3 |
| 1 | 344511e | **1,480** | 1.00M | 78, 61, 63, 85, 85 | 0 | 0.961 | 3.03 | 4.5 | 5 | 1.1 |
| 2 | 5685f9e | **950** | 0.96M | 19, 14, 15, 22, 31 | 0 | 0.960 | 4.22 | 4.0 | 0 | 0.0 |
| 2 | 5685f9e | **1,210** | 0.98M | 29, 23, 23, 43, 42 | 0 | 0.958 | 3.52 | 4.2 | 4 | 1.2 |
| 2 | 5685f9e | **1,470** | 1.00M | 28, 20, 20, 34, 37 | 0 | 0.958 | 2.87 | 4.2 | 3 | 0.8 |
| 2 | 344511e | **1,480** | 1.00M | 39, 28, 27, 51, 51 | 0 | 0.962 | 2.42 | 3.6 | 5 | 2.0 |
| 2 | 344511e | 1,980 | 1.04M | 154, 128, 125, 79, 81 | 0 | 0.961 | 2.46 | 4.9 | 6 | 1.3 |
| 2 | 344511e | 1,710 | 1.02M | 99, 89, 85, 73, 80 | 0 | 0.964 | 2.90 | 5.0 | 5 | 2.2 |
| 3 | 5685f9e | 1,470 | 1.00M | -, -, -, 168, 201 | 2,127 | 0.959 | 4.11 | 5.9 | 3 | 0.8 |
| 3 | 5685f9e | 1,270 | 0.99M | 636, 430, 428, 101, 116 | 21 | 0.960 | 4.29 | 5.4 | 3 | 1.1 |
| 3 | 5685f9e | **1,100** | 0.97M | 69, 55, 58, 48, 46 | 0 | 0.956 | 4.33 | 4.8 | 3 | 1.0 |
| 3 | 344511e | **1,480** | 1.00M | 55, 45, 45, 67, 58 | 0 | 0.962 | 2.88 | 4.3 | 4 | 1.7 |
| 3 | 344511e | 1,800 | 1.02M | 215, 162, 164, 112, 123 | 0 | 0.963 | 2.92 | 5.3 | 5 | 1.4 |
| 3 | 344511e | **1,630** | 1.01M | 79, 72, 74, 76, 76 | 0 | 0.964 | 2.83 | 4.6 | 4 | 1.6 |

## Loading ten million rows

344511e ran on all eight cores of the profiled machine, which the loader shared. The nodes' resident memory and the blocks of all files were summed twice a second, as [before](../handoff/load-memory.md).

    scripts/load-and-backfill.py load data ./new 10000000

| Seed | Last row acknowledged | Last compaction | Peak memory | 15 s later | Peak disk | 15 s later |
|---|---|---|---|---|---|---|
| 1982792160 | 113 s | 149 s | **9.07 GB** | 4.76 | **14.60 GB** | 9.90 |
| 2571678744 | 126 s | 162 s | **9.42 GB** | 4.77 | **14.65 GB** | 9.88 |

Both limits were met, the disk's by under 3%. A gigabyte here is 10^9 bytes.

## A backfill

On six cores of that machine, 344511e served the standard workload for a minute. It then served it again while a second client doubled the collection, until 30 s after the last row. Each line is one run.
The benchmark does not know the second client's rows, so recall was not measured during the backfill.

    scripts/load-and-backfill.py backfill data ./new 5000000 3500
    scripts/load-and-backfill.py backfill data ./new 2000000 5000

| Rows | Queries/s | | Seconds | Cores busy | p99 ms | Searches refused |
|---|---|---|---|---|---|---|
| 5M | 3,500 | Before | 60 | 3.2 | **25, 18, 18, 24, 29** | 0 |
| | | Backfill of 314 s | 355 | 4.6 | **66, 58, 58, 78, 92** | 0 |
| 2M | 5,000 | Before | 60 | 4.0 | **32, 24, 24, 29, 36** | 0 |
| | | Backfill of 127 s | 165 | 5.0 | -, -, -, -, 147 | 2.8% |

The first kept every limit over its window, although its strong p99 was over 80 ms in 7 of the 71 intervals of 5 s, and 153 in the worst. **The second missed**, and 5% of its small inserts were refused too.
The backfill's pace is fixed, at about 16,000 rows a second here, and with its compaction it took about a core and a half in the first run. A cluster with two cores of six to spare had too little for its peaks.
We had [estimated](../handoff/load-memory.md#a-backfill) that a fifth of the cores would do, and that was wrong. A pace that yields when searches are being refused is the next thing to build.
