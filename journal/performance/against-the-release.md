# 26 cores, against the release

The aim was 2.5 times the highest passing rate of ef1d3e8, and 25,000 queries a second with 10M rows. **Both were missed. The highest passing rate is 1.1 to 1.2 times the release's,** at a recall of 0.97 to 0.98 in place of 0.96.
The clear gain is the median with cores to spare, which is about a quarter of what it was.

## 10M rows of 128 dimensions

90953d2b and ef1d3e8 took turns, three times, on a quiet AMD EPYC machine without AVX-512. `tidewater up` had 26 cores, and the newer build's `tidewater bench --soak` had six. The store was in memory.
[The manual](../../docs/performance.md#measuring-it-yourself) has the commands. Each build loaded four shards once, from the fresh seed 740193, and was aged by 2.4M inserts and as many deletes.

A turn restarted that build's cluster where its last turn had left it, so the collection went on ageing. After 15 s of warm-up came 10 s of light load, a lone client, three or four windows of 24 s, and 12 s of overload.
Each window's rate followed from whether the last had met the limits on latency. The load stopped for 6 to 10 s between windows while recall was scored, which lets compaction catch up and may flatter both builds.

"Slow" missed a limit on latency, and "unsteady" missed the benchmark's `steady` condition. Its `soak` condition, which is for long runs, was waived. F is a percentile that fell among failed calls.
Processor time is for each query answered. Debt is the thousands of rows that awaited compaction in a window's first and last thirds. The release reported none, so `steady` may be easier for it. No run found a wrong answer.

| Turn | Build | Offered | Answered | Failed calls | p50, ms: strong/bounded/insert/delete | p99: strong/session/bounded/insert/delete | µs a query | Gateway/query/stream/index | Rewritten for each inserted | Recall | Memory, B a row | Disk | Debt | Outcome |
|---|---|--:|--:|--:|---|---|--:|---|--:|--:|--:|--:|---|---|
| 1 | ef1d3e8 | 9,000 | 8,970 | 3,215 | 19.9/9.9/19.8/24.4 | 128/125/118/61/101 | 1,766 | 686/782/216/72 | 1.2 |  | 740 | 1,197 |  | Ageing |
| 1 | ef1d3e8 | 4,333 | 4,357 | 0 | 18.4/8.5/18.4/22.6 | 28/21/20/28/35 | 1,691 | 676/612/334/51 | 0.5 |  | 632 | 1,266 |  | Light |
| 1 | ef1d3e8 | 13,000 | 12,990 | 0 | 22.4/11.5/21.9/27.6 | 70/58/53/58/75 | 1,603 | 615/698/172/111 | 2.1 | 0.963 | 786 | 1,355 |  | **Pass** |
| 1 | ef1d3e8 | 14,000 | 13,970 | 62 | 28.4/17/25.9/33.7 | 137/134/128/91/115 | 1,622 | 625/701/155/133 | 2.5 | 0.957 | 841 | 1,390 |  | Slow |
| 1 | ef1d3e8 | 13,500 | 13,317 | 4,561 | 34.8/25.6/28.5/38.7 | 1049/F/F/97/129 | 1,741 | 664/722/160/185 | 3.4 | 0.963 | 902 | 1,378 |  | Slow |
| 1 | ef1d3e8 | 25,000 | 12,515 | 161,945 | 819/F/56/73 | F/F/F/F/296 | 1,913 | 789/713/194/207 | 1.9 |  | 1,034 | 1,372 |  | Overload |
| 1 | 90953d2b | 13,000 | 12,998 | 288 | 16.8/9.1/15.7/20.6 | 125/120/120/71/92 | 1,482 | 503/708/187/75 | 1.2 |  | 882 | 1,569 | 0, 0 | Ageing |
| 1 | 90953d2b | 5,333 | 5,306 | 0 | 3.52/1.70/4.34/5.15 | 10/6/6/15/16 | 2,473 | 769/710/914/66 | 1.1 |  | 730 | 1,694 | 0, 0 | Light |
| 1 | 90953d2b | 16,000 | 15,946 | 0 | 19.9/11.8/18.3/23.5 | 55/39/38/58/68 | 1,284 | 418/651/137/73 | 1.2 | 0.976 | 890 | 1,805 | 0, 0 | **Pass** |
| 1 | 90953d2b | 17,000 | 17,025 | 0 | 29.8/21.3/25.1/32.7 | 104/85/85/82/101 | 1,340 | 469/670/120/74 | 1.1 | 0.973 | 961 | 1,897 | 0, 0 | Slow |
| 1 | 90953d2b | 16,500 | 16,485 | 0 | 26.4/17.9/22.9/29.6 | 105/94/93/73/89 | 1,335 | 455/657/125/91 | 1.7 | 0.975 | 999 | 2,003 | 22, 228 | Slow, unsteady |
| 1 | 90953d2b | 16,250 | 15,752 | 12,552 | 55.5/54/27.9/37.4 | F/F/F/96/107 | 1,513 | 514/718/123/150 | 2.8 | 0.977 | 1,061 | 2,032 | 479, 807 | Slow, unsteady |
| 1 | 90953d2b | 25,000 | 13,543 | 160,129 | 348/354/45/48 | F/F/F/F/190 | 1,795 | 628/815/155/187 | 2.5 |  | 1,203 | 1,935 | 387, 429 | Overload |
| 2 | ef1d3e8 | 4,333 | 4,345 | 0 | 16.8/8.2/16.8/21.3 | 25/19/19/25/31 | 1,555 | 561/592/290/90 | 1.5 |  | 656 | 1,211 |  | Light |
| 2 | ef1d3e8 | 13,000 | 12,995 | 0 | 20.6/9.5/20.3/25 | 66/46/43/54/68 | 1,509 | 578/667/163/94 | 1.8 | 0.965 | 778 | 1,293 |  | **Pass** |
| 2 | ef1d3e8 | 14,000 | 14,007 | 11 | 26.1/15/24.3/31.3 | 154/147/141/92/120 | 1,588 | 605/699/153/122 | 1.7 | 0.953 | 837 | 1,337 |  | Slow |
| 2 | ef1d3e8 | 13,500 | 13,468 | 1,367 | 28.6/18/25.5/33.5 | 319/342/326/92/124 | 1,683 | 624/740/155/155 | 2.7 | 0.958 | 887 | 1,361 |  | Slow |
| 2 | ef1d3e8 | 25,000 | 9,735 | 209,228 | F/F/82/79 | F/F/F/F/306 | 2,472 | 942/950/234/333 | 3.5 |  | 1,048 | 1,389 |  | Overload |
| 2 | 90953d2b | 5,333 | 5,337 | 0 | 4.21/2.03/4.91/6.01 | 14/8/8/21/23 | 2,822 | 852/942/869/141 | 2.8 |  | 764 | 1,746 | 98, 53 | Light |
| 2 | 90953d2b | 16,000 | 15,348 | 16,338 | 57.2/54.2/28.2/38 | F/F/F/113/121 | 1,579 | 539/764/126/142 | 2.4 | 0.974 | 1,014 | 1,833 | 213, 395 | Slow, unsteady |
| 2 | 90953d2b | 14,000 | 13,981 | 0 | 24.2/16.1/21.6/27.7 | 63/57/57/49/61 | 1,550 | 506/804/149/82 | 1.6 | 0.972 | 909 | 1,759 | 17, 153 | Unsteady |
| 2 | 90953d2b | 15,000 | 14,991 | 0 | 24.2/16.2/21.6/27.9 | 77/66/67/54/70 | 1,463 | 471/750/137/98 | 1.7 | 0.979 | 967 | 1,782 | 59, 174 | Unsteady |
| 2 | 90953d2b | 15,500 | 15,513 | 0 | 24.6/16.8/21.8/28.2 | 63/58/58/49/59 | 1,439 | 450/733/122/127 | 2.2 | 0.979 | 973 | 1,821 | 165, 188 | **Pass** |
| 2 | 90953d2b | 25,000 | 11,878 | 180,516 | F/F/44/46 | F/F/F/F/184 | 2,064 | 723/938/170/222 | 2.4 |  | 1,216 | 1,839 | 439, 540 | Overload |
| 3 | ef1d3e8 | 4,333 | 4,331 | 0 | 17.9/8.8/18/22.2 | 33/22/19/35/41 | 1,831 | 639/723/333/103 | 2.0 |  | 634 | 1,172 |  | Light |
| 3 | ef1d3e8 | 13,000 | 12,981 | 0 | 25.5/13.9/24.2/30.7 | 115/88/83/85/119 | 1,704 | 656/739/170/131 | 2.3 | 0.953 | 789 | 1,247 |  | Slow |
| 3 | ef1d3e8 | 12,000 | 11,958 | 0 | 20.5/9.7/20.3/25.2 | 53/48/47/43/54 | 1,661 | 625/718/168/139 | 2.6 | 0.960 | 803 | 1,267 |  | **Pass** |
| 3 | ef1d3e8 | 12,500 | 12,489 | 0 | 21/10.2/20.6/25.9 | 82/63/57/66/89 | 1,602 | 600/692/164/137 | 2.0 | 0.963 | 819 | 1,232 |  | Slow |
| 3 | ef1d3e8 | 25,000 | 11,723 | 172,930 | 1040/F/55/67 | F/F/F/F/281 | 2,057 | 842/783/186/236 | 2.5 |  | 1,063 | 1,329 |  | Overload |
| 3 | 90953d2b | 5,166 | 5,154 | 0 | 3.87/1.98/4.72/5.65 | 14/8/8/22/21 | 2,854 | 837/936/904/162 | 2.9 |  | 726 | 1,708 | 78, 59 | Light |
| 3 | 90953d2b | 15,500 | 15,543 | 0 | 29.3/22.1/23.9/31.5 | 98/94/95/61/77 | 1,490 | 470/777/122/113 | 1.9 | 0.977 | 898 | 1,768 | 90, 184 | Slow, unsteady |
| 3 | 90953d2b | 14,500 | 14,523 | 0 | 30.2/23.5/24.3/32 | 112/95/95/80/107 | 1,598 | 520/816/137/117 | 2.1 | 0.967 | 934 | 1,756 | 198, 74 | Slow |
| 3 | 90953d2b | 13,500 | 13,526 | 0 | 23.6/15.8/21.2/27.3 | 68/50/49/61/72 | 1,606 | 492/830/141/134 | 2.2 | 0.969 | 934 | 1,741 | 144, 129 | **Pass** |
| 3 | 90953d2b | 14,000 | 13,986 | 234 | 35.6/29.7/25.9/34.5 | 207/205/208/78/100 | 1,690 | 535/825/133/189 | 2.9 | 0.979 | 1,006 | 1,755 | 480, 375 | Slow |
| 3 | 90953d2b | 25,000 | 14,522 | 146,053 | 190/189/40/45 | F/F/F/F/162 | 1,687 | 613/799/140/129 | 1.9 |  | 1,094 | 1,711 | 197, 303 | Overload |

The lone client was the newer `test/latency` for both builds, with this seed and 400 calls of each kind.

| p50, ms | Bounded | Strong | Insert | Delete |
|---|---|---|---|---|
| ef1d3e8 | 1.35, 1.29, 1.20 | 4.74, 4.42, 4.48 | 2.30, 2.67, 2.54 | 5.10, 5.06, 5.02 |
| 90953d2b | 0.90, 1.06, 1.08 | 1.30, 1.29, 1.43 | 1.50, 1.43, 1.42 | 1.54, 1.65, 1.55 |
| Ratio of the medians, where the aim was 0.5 | **0.82** | 0.29 | **0.56** | 0.31 |

### What these runs show

- The highest passing rates were 1.23, 1.19 and 1.13 times the release's. The first is unfair to the release, which was rewriting 2.1 rows for each inserted against 1.2.
- **Neither build was shown to hold a rate in a steady state.** The newer one puts off its first wave of compaction for longer, and its highest rate fell in each turn. All three of its 24 s windows that rewrote 2.4 or more were slow, the lowest at 14,000. The release passed one such window, at 12,000.
- By the medians of the passing windows, a query costs 10% less: 1,439 µs against 1,603. Gateways cost 27% less, stream nodes 18% less, and query nodes 5% more. Part of that saving is only the higher rate.
- The query nodes' cost rose with age, from 651 µs to 830, where the release's stayed at 667 to 740. The rate fell meanwhile, but the light windows rose too. We took no profile, and do not know why or where it ends. **Look there first.**
- Memory a row was 13%, 25% and 16% higher, where a quarter was allowed. Disk was 33% to 41% higher.
- The low medians under light load are paid for in idle cores. A query there costs 1.5 to 1.8 times the release's, and stream nodes nearly three times. The strong median missed its aim of 4 ms in one turn.
- Under overload the newer build answered 1.08 to 1.24 times as many queries. Both usually answered fewer than at their highest passing rate.

We expected about 17,000, from the earlier comparison below. That guess rested on windows of a young collection. The marketplace workload was not compared.

## 2M rows of 768 dimensions

7dad1c5d and ef1d3e8 took turns in the same way, with `--dim 768 --text --seed 918457`. There were only ten minutes, so both clusters loaded at once on the same cores, in 192 and 106 s, and were aged for just 24 s.
The release's ageing overlapped the other's load. A turn had 6 s of warm-up, and one or two windows of 12 s. No run found a wrong answer.

| Turn | Build | Offered | Answered | p99, ms: strong/session/bounded/insert/delete | µs a query | Gateway/query/stream/index | Rewritten for each inserted | Recall | Memory, B a row | Regions | Debt | Outcome |
|---|---|--:|--:|---|--:|---|--:|--:|--:|--:|---|---|
| 1 | ef1d3e8 | 1,400 | 494 | F/F/F/312/367 | 42,390 | 7619/29139/3754/1685 | 0 | | 2,902 | 9 | | Ageing |
| 1 | ef1d3e8 | 4,000 | 305 | F/F/F/530/534 | 80,867 | 20704/48447/8386/2959 | 0 | 1.000 | 3,720 | 9 | | Slow |
| 1 | 7dad1c5d | 1,400 | 1,406 | 301/295/306/58/65 | 12,575 | 2543/6555/2240/1111 | 3.0 | | 2,662 | 28 | 957, 956 | Ageing |
| 1 | 7dad1c5d | 4,000 | 1,723 | F/F/F/F/792 | 13,943 | 4297/7383/1308/877 | 0 | 0.995 | 4,288 | 30 | 891, 882 | Slow, unsteady |
| 2 | ef1d3e8 | 3,000 | 475 | F/F/F/945/1108 | 51,527 | 12412/31566/5221/2103 | 0 | 0.992 | 3,236 | 9 | | Slow |
| 2 | 7dad1c5d | 3,000 | 2,274 | F/F/F/106/120 | 10,632 | 2890/6231/943/511 | 2.1 | 0.994 | 3,252 | 32 | 729, 817 | Slow |
| 2 | 7dad1c5d | 2,000 | 1,976 | 74/62/61/76/82 | 9,094 | 2138/4849/1442/597 | 2.1 | 0.997 | 2,737 | 34 | 625, 566 | **Pass** |
| 3 | ef1d3e8 | 2,000 | 512 | F/F/F/262/268 | 49,031 | 10126/33197/3774/1754 | 0 | 1.000 | 2,985 | 9 | | Slow |
| 3 | 7dad1c5d | 2,000 | 2,016 | 72/67/70/80/86 | 9,206 | 2053/4996/1379/723 | 3.8 | 0.993 | 2,477 | 36 | 387, 350 | **Pass** |
| 3 | 7dad1c5d | 3,000 | 2,906 | F/F/F/130/141 | 8,478 | 2536/4804/704/393 | 1.4 | 0.992 | 3,027 | 39 | 278, 303 | Slow, unsteady |

**These runs establish no ratio.** Neither build had finished splitting its regions after the load. The release stayed at nine and rewrote nothing, probably because it was overloaded throughout and restarted every turn.
The newer build paid off its debt under the same treatment, but its longer load had given it a start. We had guessed that both would pass about 4,000, and that a wait of 25 s would settle a load. Another trial should wait for the splits first.

## The limits

These estimates were made from a profile of ef1d3e8 at 5.4M × 128, under the standard workload on six cores of a Zen 5 machine. A query cost 804 µs there, half of what the same build cost above.
Each is what a stage alone might reach. We gave each stage to the role that does most of it.

| Role | Stages, in µs a query | Basis |
|---|---|---|
| Gateways, 72 | Calls 31, scatter and merge 15, routing 12, tagging 9, growing rows 5 | Prototypes of a lean server and of batched routing. Scatter and growing rows are judgements |
| Query nodes, 96 | Scan 52, rerank 20, recall samples 13, cells' set-up 6, applying deltas 5 | Memory bandwidth, and a prototype's cost a row |
| Stream nodes, 28 | The log 24, the retry guard 4 | A bare log in C, and a judgement |
| Index nodes, 20 | Compaction 15, seals 5 | Clustering and encoding alone, and the bytes written |
| Every role, 15 | Scheduler and garbage collector | A judgement |

## An earlier comparison

95188ff0 and ef1d3e8 took turns, three times, on a quiet AMD EPYC machine without AVX-512. `tidewater up` had 26 cores, and the newer build's `tidewater bench --soak` had six. The store was in memory.
Each build loaded 10M × 128 into four shards once, from the same seed, and replaced about 2.1M rows. Each run began from a copy of that, warmed up for 25 s, and took the rates in order, for 30 s each.
Recall has 200 samples, in the first window only.

| Build | Offered | Answered | Strong p99, ms | µs a query | Gateways | Query nodes | Stream nodes | Index nodes | Rows rewritten for each inserted | Recall |
|---|---|---|---|---|---|---|---|---|---|---|
| ef1d3e8 | 8,000 | all | 29, 28, 30 | 1,362, 1,255, 1,304 | 512, 463, 490 | 537, 499, 509 | 206, 200, 202 | 97, 85, 95 | 2.3, 2.2, 2.5 | 0.964, 0.961, 0.961 |
| ef1d3e8 | 11,000 | all | 37, 34, 38 | 1,351, 1,329, 1,374 | 515, 502, 525 | 534, 529, 529 | 169, 166, 172 | 126, 123, 141 | 2.6, 2.5, 3.0 | |
| ef1d3e8 | 16,000 | 15,838, 15,919, 15,945 | 1,045, 545, 323 | 1,422, 1,420, 1,406 | 551, 538, 539 | 584, 588, 582 | 140, 138, 136 | 140, 149, 142 | 2.5, 2.8, 3.0 | |
| 95188ff0 | 15,000 | all | 57, 41, 42 | 1,314, 1,314, 1,309 | 464, 460, 451 | 619, 630, 634 | 154, 151, 150 | 70, 66, 68 | 1.2, 1.2, 1.2 | 0.980, 0.979, 0.976 |
| 95188ff0 | 15,000 again | all | 43, 45, 43 | 1,278, 1,296, 1,294 | 455, 457, 450 | 584, 615, 622 | 163, 153, 154 | 69, 63, 61 | 1.1, 1.2, 1.1 | |
| 95188ff0 | 19,000 | 17,101, 15,680, 18,691 | refused | 1,402, 1,580, 1,296 | 487, 550, 436 | 635, 763, 614 | 123, 123, 106 | 151, 138, 134 | 2.4, 2.7, 2.7 | |
| 95188ff0 | 25,000 | 13,832, 15,952, 17,378 | refused | 1,733, 1,545, 1,431 | 599, 545, 518 | 789, 721, 641 | 152, 129, 118 | 183, 142, 147 | 2.8, 2.4, 2.7 | |

### What it shows

- ef1d3e8 met the limits on latency at 11,000 and not at 16,000. The newer build met them at 15,000 and not at 19,000. No rate between was tried, so no ratio is established.
- **The windows at 15,000 are not passes.** They failed the benchmark's test of a steady state. Compaction was at under half of its later rate, and memory rose from about 900 bytes a row to 930. ef1d3e8 had 720 to 920.
- Gateways cost 15% less than the release's at a similar rate, and query nodes 7% more. The higher recall probably explains the second.
- Once compaction runs at the same rate, index nodes cost what they did. The gains in [cheaper upkeep](cheaper-upkeep.md) do not show here, perhaps because the release has no checkpoints to pay for.

### A guess that could not be tested

A query costs about twice as much here as on eight cores of another machine, and cache lines that cross dies might be why. The second window at 15,000 was to pin each gateway and query node to one L3 cache.
But this virtual machine shows one L3 for all its cores, so nothing was pinned. The other machine has AVX-512 and ran 1.5M rows, which are also untested explanations.
