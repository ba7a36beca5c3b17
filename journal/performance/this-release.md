# This release, against ca3a802a and d776977

**At 10M × 128 the highest passing rate is 1.05 times ca3a802a's by the medians, which is within the noise, and 3.7 times d776977's.** At 5M × 768 it is 1.1 times ca3a802a's. The goal was twice ca3a802a's, and half its processor time. Both were missed.

The build is ed3cbf32, and its load generator drove every cluster. Each comparison had its own machine, a fresh virtual AMD EPYC with 32 cores and no AVX-512, which ran nothing else. Its host had other tenants.

In the tables, passes are in bold. The p99s are of strong, session and bounded queries, inserts and deletes, and F means that over 1% of those calls failed. Processor time is for each query answered.
"By role" is gateway, query, stream and index. Memory and disk are bytes a live row, and disk includes the store. No window had a wrong answer or a broken promise.

## 10M rows of 128 dimensions

The method is [that of the comparison with 5685f9e](one-machine.md#the-method-and-why), and [the manual](../../docs/performance.md#one-machine) has the commands. The seed was 568748754. The three collections were aged at the same time, on different cores.
ca3a802a and ed3cbf32 then took turns on the same eight cores, with their files on the disk. Every turn began at 5,000 queries a second and had at most three windows of 45 s, so some limits are bracketed only to 10%.
`steady` and `compaction` were waived, but every passing window of those two builds met both. The wait is the core-seconds that the machine waited for its host in the whole turn.

| Turn | Build | Wait, s | Offered | Answered | Rows | Failed calls | p50 ms: strong/bounded | p99 ms | Recall | µs a query | By role | Rewritten | Memory | Disk |
|---|---|--:|--:|--:|--:|--:|---|---|--:|--:|---|--:|--:|--:|
| 1 | ca3a802a | 198.7 | 5,000 | 4,687 | 9.73M | 14,962 | 61/60 | F/F/F/104/124 | 0.981 | 1,516 | 500/780/102/121 | 2.43 | 642 | 2,249 |
|  |  |  | 4,320 | 4,312 | 9.67M | 0 | 28/24 | 253/234/248/77/103 | 0.987 | 1,622 | 539/855/111/103 | 2.11 | 627 | 2,246 |
|  |  |  | 3,920 | 3,928 | 9.98M | 0 | 19/15 | 163/154/161/68/89 | 0.985 | 1,613 | 547/833/117/99 | 1.98 | 613 | 2,273 |
| 1 | ed3cbf32 | 81.1 | 5,000 | 5,024 | 9.72M | 0 | 18/13 | 105/107/106/51/66 | 0.982 | 1,295 | 440/640/102/100 | 2.10 | 655 | 2,263 |
|  |  |  | **4,760** | 4,762 | 10.10M | 0 | 10/5 | 33/31/31/24/32 | 0.980 | 1,234 | 446/583/112/80 | 2.12 | 637 | 2,286 |
| 2 | ca3a802a | 20.0 | 5,000 | 4,869 | 9.73M | 7,045 | 36/34 | F/F/F/90/122 | 0.978 | 1,491 | 502/748/100/127 | 2.49 | 655 | 2,278 |
|  |  |  | **4,320** | 4,331 | 9.67M | 0 | 17/12 | 68/68/67/44/54 | 0.982 | 1,565 | 522/802/114/111 | 2.12 | 620 | 2,264 |
|  |  |  | **4,540** | 4,548 | 10.01M | 0 | 16/10 | 68/67/66/42/54 | 0.979 | 1,449 | 494/740/104/97 | 2.25 | 620 | 2,294 |
| 2 | ed3cbf32 | 1.7 | **5,000** | 5,013 | 9.72M | 0 | 14/8 | 44/44/43/33/42 | 0.981 | 1,307 | 445/654/103/91 | 2.16 | 654 | 2,263 |
|  |  |  | **5,250** | 5,257 | 10.12M | 0 | 13/7 | 45/46/44/32/41 | 0.981 | 1,225 | 424/607/96/86 | 2.10 | 648 | 2,280 |
|  |  |  | 5,510 | 5,445 | 10.54M | 2,011 | 27/24 | 339/292/322/59/76 | 0.979 | 1,363 | 455/694/101/101 | 2.08 | 660 | 2,329 |
| 3 | ca3a802a | 0.9 | 5,000 | 5,013 | 9.73M | 146 | 26/23 | 311/301/305/79/109 | 0.982 | 1,495 | 486/792/93/113 | 2.53 | 641 | 2,295 |
|  |  |  | **4,320** | 4,312 | 9.67M | 0 | 16/11 | 55/54/53/36/46 | 0.981 | 1,503 | 499/772/113/105 | 2.23 | 613 | 2,273 |
|  |  |  | **4,540** | 4,537 | 10.02M | 0 | 13/8 | 34/31/31/31/36 | 0.979 | 1,331 | 456/681/103/79 | 2.02 | 608 | 2,279 |
| 3 | ed3cbf32 | 22.5 | 5,000 | 5,011 | 9.72M | 609 | 20/15 | 199/197/195/52/66 | 0.980 | 1,405 | 459/713/110/109 | 2.09 | 663 | 2,277 |
|  |  |  | **4,320** | 4,322 | 9.66M | 0 | 10/5 | 57/55/56/33/41 | 0.976 | 1,373 | 491/637/136/95 | 2.11 | 630 | 2,255 |
|  |  |  | **4,540** | 4,525 | 10.01M | 0 | 13/7 | 60/58/60/32/46 | 0.978 | 1,380 | 495/656/123/91 | 2.04 | 630 | 2,267 |

- **The turns are not equally noisy.** ca3a802a's first had the longest wait by far, and it passed nothing. Without that turn, the rates are 4,540 twice against 4,540, 4,760 and 5,250.
- At 5,000 a second a query took 13% less processor time by the medians, 1,307 µs against 1,495. That overstates the gain: ca3a802a was overloaded there in every turn, and rewrote a fifth more.
  The medians of all the passing windows are 1,307 and 1,476, or 11% less. The only pairs of passes at one rate in one round give 9% less and 4% more.
- **We expected [the level rate of compaction](../handoff/waves-of-compaction.md) to count against the new build, and in these windows it did not.** It replaced 67, 58 and 54 segments in the thirds of its ageing, where ca3a802a replaced 32, 40 and 54.
  So ca3a802a met its wave in the windows, at 2.0 to 2.5 rows rewritten for each inserted, and the new build held 2.0 to 2.2. That is the first sign on a real cluster that the rate is level.
- Both pass less than the 5,500 of [earlier comparisons](cost-of-the-cures.md). Those were of a fresh load that rewrote 1.1, and had no second cluster beside them.
- Query nodes hold 226 bytes a row and copy, against 216.
- The load stops between windows while recall is scored, which lets compaction catch up and may flatter every build.

### The first version

d776977 loaded 9.5M rows and was aged to 9.7M, since it takes only about 1,000 queries a second. It ran during each of the six turns above, on eight other cores, so that both releases had the same neighbour.
That is side by side, and not in turns. Its files were in memory, which favours it. Each of its turns began where the last had ended, with 200 samples of recall in a window.
It has no metric of rows rewritten, so "rewritten" is the bytes of its new base files for each byte inserted. By that measure the other two had 1.7 to 2.2.

| Turn | Build | Wait, s | Offered | Answered | Rows | Failed calls | p50 ms: strong/bounded | p99 ms | Recall | µs a query | By role | Rewritten | Memory | Disk |
|---|---|--:|--:|--:|--:|--:|---|---|--:|--:|---|--:|--:|--:|
| 1 | d776977 | 198.7 | 1,500 | 1,325 | 9.83M | 7,736 | 565/538 | F/F/F/140/165 | 0.958 | 5,985 | 899/4197/730/116 | 2.5 | 492 | 1,634 |
|  |  |  | **1,300** | 1,295 | 9.81M | 0 | 14/6 | 43/30/29/21/30 | 0.967 | 4,876 | 1007/2815/821/185 | 3.2 | 483 | 1,631 |
|  |  |  | **1,360** | 1,356 | 9.92M | 0 | 14/6 | 76/59/60/26/39 | 0.963 | 4,617 | 965/2718/807/80 | 2.5 | 504 | 1,636 |
| 2 | d776977 | 81.1 | 1,360 | 1,349 | 9.82M | 0 | 14/6 | 97/82/83/27/41 | 0.965 | 4,733 | 956/2768/797/164 | 3.3 | 481 | 1,633 |
|  |  |  | **1,300** | 1,296 | 9.92M | 0 | 11/4 | 24/15/15/15/22 | 0.970 | 4,146 | 980/2339/716/67 | 2.6 | 509 | 1,637 |
| 3 | d776977 | 20.0 | 1,300 | 1,187 | 9.81M | 5,104 | 544/526 | F/F/F/132/166 | 0.969 | 6,575 | 990/4612/801/119 | 2.5 | 485 | 1,632 |
|  |  |  | **1,120** | 1,122 | 9.80M | 0 | 12/6 | 40/27/31/20/28 | 0.963 | 5,508 | 1168/3153/922/203 | 3.2 | 474 | 1,630 |
|  |  |  | 1,180 | 1,181 | 9.89M | 0 | 12/5 | 104/82/82/20/32 | 0.959 | 5,080 | 1112/2964/873/74 | 2.5 | 484 | 1,634 |
| 4 | d776977 | 1.7 | **1,120** | 1,122 | 9.80M | 0 | 11/5 | 37/26/26/18/27 | 0.964 | 5,120 | 1132/2899/865/167 | 3.3 | 476 | 1,629 |
|  |  |  | **1,300** | 1,304 | 9.89M | 0 | 12/4 | 23/13/13/15/22 | 0.971 | 4,434 | 1001/2582/734/71 | 2.5 | 494 | 1,635 |
|  |  |  | 1,500 | 1,184 | 10.01M | 14,271 | 568/541 | F/F/F/158/188 | 0.973 | 6,668 | 1016/4446/1016/144 | 2.6 | 514 | 1,647 |
| 5 | d776977 | 0.9 | **1,300** | 1,301 | 9.81M | 0 | 12/5 | 28/18/18/17/24 | 0.967 | 4,679 | 984/2693/762/189 | 3.2 | 480 | 1,632 |
|  |  |  | **1,430** | 1,430 | 9.92M | 0 | 12/4 | 24/14/14/15/23 | 0.961 | 4,220 | 949/2450/709/68 | 2.7 | 519 | 1,636 |
|  |  |  | 1,580 | 1,501 | 10.04M | 4,060 | 515/494 | F/F/F/146/185 | 0.962 | 5,201 | 732/3633/692/108 | 3.3 | 497 | 1,649 |
| 6 | d776977 | 22.5 | 1,430 | 1,221 | 9.82M | 9,114 | 565/538 | F/F/F/153/170 | 0.964 | 6,545 | 974/4557/854/113 | 2.7 | 492 | 1,633 |
|  |  |  | 1,230 | 1,210 | 9.81M | 542 | 16/8 | F/624/709/90/103 | 0.966 | 5,615 | 1025/3506/843/187 | 3.2 | 477 | 1,630 |
|  |  |  | **1,070** | 1,064 | 9.79M | 0 | 10/4 | 22/12/12/14/21 | 0.965 | 4,982 | 1178/2686/838/223 | 3.2 | 472 | 1,629 |

Its median is 1,300, where [it once passed 1,800](baseline.md) on a fresh load.

## 5M rows of 768 dimensions

The rows had [the spectrum of text embeddings](../search/real-spectrum.md), and the seed was 731904462. The cluster had 24 cores and the generator eight. [The manual](../../docs/performance.md#5m-rows-of-768-dimensions-on-24-cores) has the commands.
All files were in memory, so syncs and reads of the disk cost nothing. To fit, each query node kept at most 500 MB of float32 vectors.

We ran a copy of `highest-rate.py` with these changes, which are not in the repository. Its steps were of 10%, at most four at a time, and it waited 140 s for indexing after the load, where the script waits 60. Both builds were still indexing then.
It read the nodes' counters of bytes and cells every 3 s. It scored recall once, on about 290 queries from 6 s at 2,000 a second after the turn's last window, because scoring would have paused the load for most of a minute.
Recall was 0.990, 0.984 and 0.981 for ed3cbf32, and 0.989, 0.988 and 0.992 for ca3a802a. The waived conditions were met in every window. "Cells" is the gateways' mean `tidewater_search_nprobe`.

| Turn | Build | Wait, s | Offered | Answered | Rows | Failed calls | p50 ms: strong/bounded | p99 ms | Cells | µs a query | By role | Rewritten | Memory | Disk |
|---|---|--:|--:|--:|--:|--:|---|---|--:|--:|---|--:|--:|--:|
| 1 | ca3a802a | 1.4 | **2,000** | 1,994 | 4.78M | 0 | 12/12 | 63/66/62/23/26 | 1,102 | 8,069 | 2222/4791/580/431 | 1.34 | 1,454 | 8,250 |
|  |  |  | 2,420 | 2,426 | 4.91M | 0 | 16/14 | 84/82/84/32/37 | 899 | 7,362 | 2049/4430/450/392 | 1.48 | 1,459 | 8,440 |
|  |  |  | **2,200** | 2,185 | 5.03M | 0 | 6/6 | 36/36/37/14/16 | 798 | 6,359 | 1841/3534/556/392 | 1.25 | 1,452 | 8,678 |
| 1 | ed3cbf32 | 2.5 | **2,000** | 1,996 | 4.78M | 0 | 11/10 | 53/55/56/20/24 | 1,172 | 7,937 | 2127/4727/585/453 | 1.90 | 1,529 | 8,084 |
|  |  |  | 2,660 | 2,667 | 4.91M | 0 | 52/53 | 324/318/321/41/49 | 1,044 | 8,447 | 2158/5424/337/487 | 1.68 | 1,679 | 8,475 |
|  |  |  | **2,200** | 2,201 | 5.04M | 0 | 14/13 | 62/63/63/27/32 | 999 | 7,928 | 2051/4807/468/559 | 2.20 | 1,638 | 8,870 |
| 2 | ca3a802a | 1.0 | **2,000** | 1,999 | 4.78M | 0 | 12/12 | 58/59/58/22/26 | 1,113 | 7,996 | 2241/4784/560/368 | 1.33 | 1,465 | 8,200 |
|  |  |  | 2,660 | 2,664 | 4.92M | 0 | 24/24 | 134/127/126/42/51 | 961 | 7,739 | 2138/4864/333/365 | 1.35 | 1,482 | 8,468 |
|  |  |  | **2,200** | 2,211 | 5.05M | 0 | 10/10 | 46/46/46/19/22 | 873 | 6,964 | 2004/4056/513/352 | 1.39 | 1,464 | 8,687 |
| 2 | ed3cbf32 | 6.8 | **2,000** | 2,004 | 4.78M | 0 | 6/6 | 32/30/30/12/14 | 937 | 6,675 | 1836/3805/587/406 | 1.91 | 1,509 | 8,070 |
|  |  |  | 2,930 | 2,934 | 4.92M | 0 | 22/20 | 132/139/136/35/40 | 875 | 6,886 | 1815/4276/314/446 | 1.78 | 1,668 | 8,506 |
|  |  |  | **2,420** | 2,418 | 5.06M | 0 | 9/8 | 44/41/43/18/22 | 792 | 6,489 | 1747/3678/514/511 | 2.24 | 1,580 | 8,905 |
| 3 | ca3a802a | 1.3 | **2,000** | 2,004 | 4.78M | 0 | 18/17 | 78/76/78/29/34 | 1,195 | 8,769 | 2398/5493/484/347 | 1.34 | 1,441 | 8,199 |
|  |  |  | 2,420 | 2,422 | 4.91M | 0 | 19/18 | 123/121/119/35/39 | 964 | 7,688 | 2137/4765/369/375 | 1.49 | 1,470 | 8,455 |
|  |  |  | **2,200** | 2,189 | 5.03M | 0 | 9/9 | 59/63/61/24/29 | 878 | 6,897 | 2006/4015/516/322 | 1.25 | 1,451 | 8,602 |
| 3 | ed3cbf32 | 1.1 | **2,000** | 1,998 | 4.78M | 0 | 6/6 | 31/34/32/11/12 | 908 | 6,499 | 1772/3700/581/406 | 2.26 | 1,495 | 8,064 |
|  |  |  | 2,930 | 2,931 | 4.92M | 0 | 17/15 | 78/81/77/30/34 | 732 | 6,346 | 1673/3920/334/382 | 1.83 | 1,617 | 8,480 |
|  |  |  | **2,420** | 2,420 | 5.06M | 0 | 9/9 | 43/45/46/19/23 | 778 | 6,465 | 1716/3742/486/482 | 2.22 | 1,577 | 8,876 |

- At 2,000 a second a query took 17% less processor time by the medians, 6,675 µs against 8,069, **although the new build was rewriting 1.9 to 2.3 rows for each inserted and the old 1.3.** So here the level rate does count against it. In its first turn it gained only 2%.
- The cost follows the cells, at 6.8 to 8.3 µs for each in the passing windows of both builds. The new build's gain is that its calibration usually settled lower. In its first turn it did not, and it passed no more than ca3a802a.
- **Calibration had not settled.** The cells fell by 14 to 28% within each turn of two minutes, so a longer run would probably be cheaper for both. Recall is still three or four points over the target.
- The new build's limit is bracketed only to 21%. Its last miss, at 2,930, was by 1 ms at one level.
- It takes 9% more memory. Query nodes hold about 503 bytes a row and copy, against 470, and the goal allows 560.
- The collections were aged by only 350,000 rows. That is less than we wanted, and is why ca3a802a had not met its wave.

These are the fastest passing windows of ed3cbf32, at 2,200, 2,420 and 2,420 queries a second, which insert 16, 18 and 18 MB/s. Each figure is for all the nodes of a role. Replies to clients are not counted.

| | Gateway | Query | Stream | Index |
|---|---|---|---|---|
| Sent to other nodes, MB/s | 36, 38, 38 | 1.1, 1.2, 1.2 | 65, 72, 72 | 0 |
| Read from the store | 0.3 | 89, 117, 113 | 0.2 | 79, 98, 98 |
| Written to the store | 0 | 0 | 16, 18, 18 | 68, 106, 95 |
| Memory, bytes a live row | 225, 209, 202 | 1,015, 1,005, 1,003 | 167, 146, 155 | 192, 182, 178 |
| Disk, bytes a live row | | 4,262, 4,315, 4,289 | 33, 37, 60 | |

The store held 4,562, 4,590 and 4,572 bytes a live row, and was growing within each turn, from about 3,900. At 2,200 a second ca3a802a sent as much between nodes, and its index nodes wrote 69 to 71 MB/s.

## The full rates on 26 cores

**26 cores do not pass 25,000 queries a second at 10M × 128, with deletes equal to inserts.** They answered 13,200 to 19,400, and passed 15,000 in one turn of three.
The seed was 402817733, and all files were in memory. The collection was loaded once and not aged. Each turn restarted its cluster where the last had left it, and ran this at 15,000 after 15 s of warm-up, and at 25,000 after 5. Recall was not sampled.

    tidewater bench --cluster data --state state --soak --max-wait 100ms --rate RATE --warm-up 15s --duration 20s --recall-samples 0 --waive soak,steady,compaction

| Turn | Build | Wait, s | Offered | Answered | Rows | Failed calls | p50 ms: strong/bounded | p99 ms | Recall | µs a query | By role | Rewritten | Memory | Disk |
|---|---|--:|--:|--:|--:|--:|---|---|--:|--:|---|--:|--:|--:|
| 1 | ed3cbf32 | 176.2 | 15,000 | 14,796 | 10.00M | 3,218 | 41/40 | F/F/F/106/132 | - | 1,426 | 517/712/71/119 | 2.14 | 849 | 2,301 |
|  |  |  | 25,000 | 18,216 | 10.00M | 165,580 | 92/91 | F/F/F/F/510 | - | 1,320 | 490/646/66/111 | 1.69 | 949 | 2,541 |
| 2 | ed3cbf32 | 27.8 | **15,000** | 15,002 | 10.00M | 0 | 11/7 | 30/26/26/26/32 | - | 1,304 | 495/630/74/98 | 1.68 | 791 | 2,708 |
|  |  |  | 25,000 | 19,388 | 10.00M | 137,537 | 79/78 | F/F/F/F/130 | - | 1,283 | 481/617/68/113 | 1.39 | 1,006 | 2,832 |
| 3 | ed3cbf32 | 16.8 | 15,000 | 14,634 | 10.00M | 6,947 | 57/57 | F/F/F/66/80 | - | 1,710 | 604/915/70/114 | 1.58 | 904 | 3,026 |
|  |  |  | 25,000 | 13,184 | 10.01M | 292,539 | 238/244 | F/F/F/F/89 | - | 1,917 | 680/969/93/168 | 2.29 | 1,028 | 3,136 |

The first turn's host was busy, and its generator was 335 ms late at 25,000. **The third turn cost 31 to 49% more than the second on a quieter host, and we do not know why.** We did not record the cells.
[An earlier build's cost also rose with age](against-the-release.md#what-these-runs-show) under this workload, so a long soak should come next. Disk rose by 36% over these four minutes, which were too few to show whether it levels off.

## From there to 4 billion rows

[The manual's estimate](../../docs/capacity.md#extrapolated-4-billion--768) needs a law for the cost of a query against the rows, and we have one only for narrow rows. From 10M on one machine to [260M](full-load-on-a-small-budget.md) and [427M](full-load-on-stolen-hosts.md) on many,
query nodes went from 0.65 ms to 1.30 and 1.85, and gateways from 0.45 to 1.03 and 1.41. Those are powers of 0.21 to 0.28, and 0.26 to 0.31. For 800 times the wide rows they give 15 to 24 ms and 10 to 14.

That could be wrong in either direction. [30M wide rows](full-load-with-headroom.md#the-wide-rows) cost an earlier build 6.1 to 8.6 ms, which is about what 5M cost here. But between 260M and 427M narrow rows the power was 0.7.
[The earlier plan](capacity-from-earlier-builds.md#extrapolated-4-billion--768) expected 700 cores of query nodes to be busy, and 107 of gateways. Its figure for gateways rested on easier rows, and is less than three times what 5M rows take at that rate.
