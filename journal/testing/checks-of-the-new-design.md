# Checks of stateless gateways, checkpoints, warm restarts and batched searches

An independent review made these runs, one at a time, on three cores of a busy machine. Builds often shared those cores, and so at times did a small test cluster. The nodes' folders were in memory.
Every run is listed, but for the [trials on starved cores](starved-stateless-cluster.md) and that of [bug 157](../bugs/bug-157-first-count-after-a-bulk-delete.md). A scenario or profile that is not listed was not run, so **the full suites have not been run on this design**.

## The fault suite

| Commit | Scenario | Seed | Faults | Calls | Result |
|---|---|---|---|---|---|
| 9c5d3a5 | `log-power-cuts` | 875630 | 5 | 13,574 | passed |
| 9c5d3a5 | `query-power-cuts` | 818527 | 7 | 17,876 | passed |
| 9c5d3a5 | `query-images` | 630520 | 7 | 15,893 | passed |
| 9c5d3a5 | `stateless-every-workload-in-a-storm` | 710366 | 97 | 25,426 | passed |
| 9c5d3a5 | `bad-disks` | 554871 | 13 | 56,857 | passed |
| 9c5d3a5 | `many-bad-disks` | 608212 | 13 | 27,960 | passed |
| 9c5d3a5 | `query-images-without-vectors` | 180940 | 7 | 15,356 | passed |
| 9c5d3a5 | `kill-at-each-step` | 963278 | 14 | 64,579 | passed |
| 9c5d3a5 | `edits-in-a-storm` | 15242 | 97 | 45,561 | passed |
| 4649b16 | `storm-on-the-sealed-side` | 70462 | 97 | 49,105 | passed |
| 4649b16 | `stateless-each-fault` | 94175 | 19 | 50,295 | passed |
| 4649b16 | `bans-in-a-storm` | 502101 | 97 | 33,248 | passed |
| 4649b16 | `aliases` | 405173 | 9 | 26,575 | passed |
| 4649b16 | `regions-reshape` | 836000 | 11 | 48,080 | passed |
| a39d04e | `fail-at-each-step` | 431994 | 14 | 49,392 | passed |
| 458d722 | `query-nodes-come-and-go` | 898781 | 11 | 44,004 | passed |
| 458d722 | `every-workload-overlapping` | 225536 | 21 | 32,869 | passed |
| 126df5b | `stateless-one-of-each` | 900676 | 4 | 12,744 | passed |
| 126df5b | `stateless-lost-majority` | 457869 | 5 | 38,182 | passed |
| 126df5b | `stateless-every-workload-in-a-storm` | 246675 | 97 | 31,830 | passed |
| 126df5b | `query-power-cuts` | 936409 | 7 | 19,050 | passed |
| d192720 | `full-disks` | 870466 | 5 | 32,857 | passed |
| d192720 | `failing-disks` | 245355 | 7 | 25,417 | passed |
| d192720 | `drains` | 831768 | 15 | 61,364 | passed |
| 9dce00f | `indexed-filters` | 143745 | 8 | 29,769 | **FAILED**; see below |
| 9dce00f | `random-large` | 930799 | 17 | 30,803 | passed |
| 9dce00f | `vectors-in-the-store` | 36198 | 10 | 36,533 | passed |
| 9dce00f | `gets-by-directory` | 223299 | 12 | 73,624 | passed |
| 9dce00f | `zone-storm` | 94419 | 98 | 55,389 | passed |
| 9dce00f | `indexed-filters` | 143745 | 8 | 30,258 | passed |
| 9dce00f | `pause-at-each-step` | 63740 | 14 | 66,495 | passed |

Four scenarios had failed earlier on overloaded cores. Before the runs above, each passed once at 9c5d3a5 on cores of its own.

| Scenario | Seed | Was that the seed that had failed? |
|---|---|---|
| `s3-paused` | 15257675477774033579 | Yes |
| `stateless-long-faults` | 1632266485833839778 | That seed was not recorded |
| `proxy-retries` | 15924690009098335603 | That seed was not recorded |
| `long-pauses-at-steps` | 4643564793404229550 | That seed was not recorded |

## The promise check

Each run had 90 s of faults.

| Commit | Profile | Seed | Faults | Calls | Result |
|---|---|---|---|---|---|
| 9c5d3a5 | `stateless-catalog` | 270314 | 23 | 19,873 | held |
| 9c5d3a5 | `stateless-retries` | 206441 | 20 | 19,350 | held |
| 9c5d3a5 | `stateless-balancer` | 557622 | 12 | 16,811 | No wrong answer. **Times not judged** in 1 of them: the p99 was 0.19 s with no fault |
| 9c5d3a5 | `bans` | 497812 | 19 | 24,357 | held |
| 9c5d3a5 | `idle` | 848106 | 16 | 14,288 | No wrong answer. **Times not judged** in 12 of them: the p99 was 0.29 s with no fault |
| 9c5d3a5 | `late-dated` | 930768 | 22 | 19,165 | held |
| a39d04e | `hybrid` | 942999 | 18 | 17,949 | held |
| a39d04e | `stateless-storms` | 424115 | 51 | 19,899 | held |
| a39d04e | `hybrid-disks` | 487803 | 20 | 16,595 | held |
| 458d722 | `audit` | 735336 | 17 | 17,045 | **P122 true** (17): copied bans had no reason; see [the review](../reviews/review-of-fixes-and-the-audit-log.md) |
| 126df5b | `stateless-audit` | 259333 | 16 | 18,244 | **P122 complete** (1), **P137** (1): [bug 338](../bugs/bug-338-repeated-takedown-has-no-record.md) |
| 126df5b | `stateless-hybrid` | 64303 | 19 | 18,490 | held |
| d192720 | `idle` | 122843 | 21 | 15,189 | **P52** (2), **P53** (2), **P54** (1), **P140** (1) |
| d192720 | `stateless-balancer` | 137452 | 21 | 21,222 | held |
| 9dce00f | `idle` | 122843 | 21 | 15,907 | held |
| 0e78713 | `stateless-shops` | 294417 | 16 | 13,990 | No wrong answer. **Times not judged** in 6 of them: the p99 was 1.40 s with no fault |
| e73a0a3 | `query-disks` | 809278 | 14 | 14,483 | No wrong answer. **Times not judged** in 10 of them: the p99 was 0.56 s with no fault |
| e73a0a3 | `takedowns` | 149282 | 22 | 34,974 | held |

## Two freezes that are not explained

Neither gave a wrong answer. Each seed was run once more, to look for the cause, and is in the tables again. Those runs do not cancel these.

- **`idle` 122843.** While one query node was paused, a gateway stopped altogether for 4.5 s: it lost its lease in etcd, and every peer found it silent. A second query node went silent 1.7 s later, and both came back within 0.15 s of each other, a second before the pause ended.
- **`indexed-filters` 143745.** One gateway stopped for 1.3 s, from a tenth of a second after a query node was started again. The other gateway went on.

Two processes that thaw together point to the kernel or the host, and not to a lock of ours. Our best guess is `MADV_COLLAPSE`, in [huge_linux.go](../../internal/node/huge_linux.go).
Only gateways and query nodes call it, it has [taken 300 ms before](../search/wide-vectors.md), and it waits for every core. The first freeze began half a second after both nodes were due to call it.
The second began a quarter of a second too early for that, but as the starting node called it on the program's shared pages. A stalled virtual processor would fit both as well.
To tell them apart, log the time that each call takes, and read `/proc/PID/task/*/stack` when a node's status is late.

## Planted bugs

Of the 108, 75 were run to their end, and each was caught. Those are all 57 of the simulator's, at d192720 or fafadef, and 18 on real processes at fafadef or e73a0a3, in `delete-lag`, `query-images` and the two `handoff-races`.
The others were not run, for lack of time. Nor were the controls with no bug, and the scenarios' seeds were not recorded here. Two batches reached a limit of nine minutes, and the bug that each was trying was started again.
