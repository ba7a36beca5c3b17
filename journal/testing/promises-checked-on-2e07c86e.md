# The promises, checked on 2e07c86e

An independent test of the core found 30 promises broken. 152 held, 14 were not checked, and 4 cannot be checked here. Neither of the last two is a pass.
Of the 40 that [the check before](promises-checked-on-0f898bb2.md) left unchecked, 28 held, 8 are broken and 4 cannot be checked here. The numbers are the same as there.

"Held" means that these runs saw no breach. It need not cover every clause, and [open bugs](../bugs/README.md) may break some of those promises too.
The machine was shared, with a load average of up to about 60 on 32 cores. This check was pinned to eight of them, and each cluster to two or three, which it shared with its clients and at times with other probes.
Folders were in memory, and no machine lost power.

## Recorded runs

These are all 35 runs of [the promise check](../../test/promises/README.md), with 483,816 calls and 316 faults. 28 held. None lost a write or undid a takedown.
The seconds are those of the faults, which follow any drills.

| Profile | Seed | Seconds | TLS | Calls | Faults | Result |
|---|---|---|---|---|---|---|
| `loads` | 57741 | 10 | No | 27,337 | 6 | Broke P102 (bug 176) and P75, on two cores where it asks for three. Of 9,000 calls, 47 were neither answered nor refused with code 8 |
| `programs` | 578622 | 10 | No | 38,235 | 5 | Broke P35. Failed P98 by the drill's own mistake: it takes 33 from "protocol 33 to 34", and the refusals name 77 and 34 |
| `takedowns` | 429633 | 30 | No | 21,377 | 14 | Held |
| `zones` | 542283 | 60 | Yes | 16,197 | 8 | Held |
| `operations` | 911725 | 50 | Yes | 12,644 | 8 | Held. It was set to begin with a rolling restart |
| `slow` | 820431 | 60 | No | 9,912 | 5 | Held |
| `network` | 461459 | 60 | No | 12,243 | 15 | Held |
| `stateless-bans-operations` | 660359 | 60 | Yes | 17,165 | 7 | Held |
| `loads` | 57742 | 5 | No | 4,271 | 2 | Only the burst. Broke P75: refusals took 0.32 s at the median |
| `stateless-shops` | 554188 | 60 | Yes | 11,025 | 10 | Held |
| `markets` | 361942 | 60 | Yes | 15,279 | 7 | Held |
| `stateless-retries` | 825700 | 50 | Yes | 10,702 | 9 | Held |
| `stateless-markets` | 790980 | 50 | No | 15,830 | 13 | Held |
| `erasure` | 579033 | 20 | No | 31,777 | 19 | Held |
| `harsh` | 943318 | 50 | Yes | 13,140 | 6 | Held |
| `durability` | 413674 | 20 | No | 19,003 | 6 | Held |
| `damage` | 351050 | 20 | No | 12,369 | 8 | Held |
| `callers` | 753301 | 20 | No | 12,340 | 10 | Held |
| `security` | 483602 | 15 | No | 9,455 | 5 | Held |
| `auto` | 108375 | 50 | Yes | 13,425 | 13 | Held |
| `bulk` | 782566 | 40 | No | 8,977 | 8 | Held |
| `query-disks` | 473913 | 50 | No | 11,143 | 12 | Held |
| `stateless-idle` | 130149 | 50 | No | 8,307 | 16 | Held |
| `late-dated` | 245373 | 40 | No | 9,474 | 8 | Held |
| `stateless-catalog` | 716922 | 50 | Yes | 13,503 | 15 | Held |
| `s3` | 324948 | 50 | No | 15,402 | 7 | Failed `P58 vectors`, as this profile does with no vector cache. P58 exempts that |
| `keepers-harsh` | 562160 | 50 | No | 7,837 | 7 | Held |
| `spares` | 3516 | 50 | No | 10,394 | 5 | Held |
| `machines` | 120904 | 50 | No | 18,331 | 7 | Held |
| `shops-harsh` | 742427 | 50 | Yes | 11,375 | 9 | Held |
| `stateless-balancer` | 238789 | 40 | No | 9,504 | 11 | Failed: too slow to judge one fault's times. No rule was broken, and the run is not counted below |
| `stateless-storms` | 564294 | 50 | Yes | 12,350 | 28 | Held |
| `loads` | 57743 | 3 | No | 3,970 | 2 | Only the burst, sent from two other cores. Broke P75: 0.47 s |
| `loads` | 57744 | 3 | No | 4,065 | 2 | The same. Broke P75: 1.66 s |
| `s3` | 8442 | 50 | No | 15,458 | 3 | Held, with the default vector cache and a pause of S3 first |

A separate record had its own load and checker, with TLS. Six Go clients inserted, appended, deleted by key and by filter, got and searched by ID for 70 s, while nodes were killed and paused.
Each answer was compared with the states that its key could have, and again after every node was killed. Nothing was wrong. The checker caught a doubled append that was planted in each record.

| Gateways | Succeeded | Refused | Unknown | Faults |
|---|---|---|---|---|
| With read replicas | 14,631 | 1,357 | 18 | 18 |
| Stateless | 10,433 | 1,036 | 26 | 18 |

All but 18 of those refusals were searches by an ID that had no row.

## Other runs

| Run | Result |
|---|---|
| One regression case for each of 53 open bugs | 50 showed their bugs. Those of 176, 184 and 877 passed this once. Bugs 154, 260, 309, 339, 347 and 495 were not run |
| The 29 cases of the fixed bugs among 810 to 820 | Passed |
| 39 tests of `test/operations`, and all of `test/sdk` and `test/deploy` | Passed. VectorDBBench and a case of bug 40 were skipped. These are the project's own tests |
| Ten direct probes, each in both layouts with TLS | Passed |
| Three more, with read replicas and no TLS | Passed. One failed at first by its own mistake: it did not expect a new row to open the next page, as the guide says it does |
| `tidewater bench`, 50,000 rows at 300 queries a second for 20 s | Failed `steady` and `compaction`, since nothing was compacted in so short a run. It met the other conditions |

## Each promise

Every bug named here showed again on this commit.

| Promise | Result | How |
|---|---|---|
| P1 | held | Judged 6 times in `durability` |
| P2 | held | Judged 72 times in 34 runs |
| P3 | held | Judged 500 times in 34 runs |
| P4 | held | Judged 93 times in `stateless-catalog` |
| P5 | held | Judged 12,455 times in 17 runs |
| P6 | held | Judged 545,095 times in 34 runs |
| P7 | held | Judged 2,318 times in 15 runs |
| P8 | held | Judged 261,447 times in 34 runs |
| P9 | held | Judged 137,255 times in 34 runs |
| P10 | held | Judged 121 times in `bulk` |
| P11 | held | Judged 2,724 times in `auto` |
| P12 | held | Judged 117 times in 32 runs |
| P13 | held | Judged once in `durability` |
| P14 | **broken** | Bug 488 deletes a row that nobody took down |
| P15 | **broken** | Bugs 40, 127, 493, 559, 572, 806, 807, 911 |
| P16 | held | Judged 36,426 times in 34 runs |
| P17 | held | Judged 399,998 times in 34 runs |
| P18 | held | Judged 30,272 times in 34 runs |
| P19 | held | Judged 59,650 times in 34 runs |
| P20 | held | Judged 270,104 times in 34 runs |
| P21 | held | Judged 2,605,387 times in 34 runs |
| P22 | held | Judged 12,604 times in 34 runs |
| P23 | held | Judged 1,327 times in 32 runs |
| P24 | held | Judged 7,773 times in 34 runs |
| P25 | held | Judged 196,093 times in 34 runs |
| P26 | held | Judged 277,378 times in 34 runs |
| P27 | held | Judged 309,656 times in 34 runs |
| P28 | **broken** | Bugs 273, 801, 958 |
| P29 | held | Judged 254,550 times in 34 runs |
| P30 | held | Judged 4,023 times in 34 runs |
| P31 | held | Judged 28,597 times in 34 runs |
| P32 | held | Judged 147,954 times in 34 runs |
| P33 | held | Judged 81,725 times in 34 runs |
| P34 | held | Judged 1,476 times in 24 runs |
| P35 | **broken** | Bug 571. In `programs` the Node iterator ended with an error beside inserts |
| P36 | held | Judged 79 times in 34 runs |
| P37 | held | Judged 7 times in `loads` |
| P38 | held | Judged 3,862 times in 34 runs |
| P39 | held | Judged 261,431 times in 34 runs |
| P40 | **broken** | Bugs 572, 752 |
| P41 | **broken** | Bug 806 |
| P42 | **broken** | Bug 493 |
| P43 | **broken** | Bugs 559, 804, 860 |
| P44 | **broken** | Bug 568 |
| P45 | **broken** | Bugs 148, 359, 848. A plain relisting took 0.14 s |
| P46 | **broken** | Bugs 225, 236, 570 |
| P47 | held | Judged 959 times in 4 runs |
| P48 | held | Judged 1,914 times in 3 runs |
| P49 | held | Judged 4 times in `takedowns` |
| P50 | held | Judged 3 times in `takedowns` |
| P51 | held | Judged 14 times in `erasure` |
| P52 | held | Judged 200 times in 24 runs |
| P53 | **broken** | Bugs 819, 883, which also need an outage of the store |
| P54 | **broken** | Bug 890 |
| P55 | held | Judged 33 times in 17 runs |
| P56 | held | Judged 32 times in `slow` |
| P57 | held | Judged 282 times in 34 runs |
| P58 | **broken** | Bugs 819, 883 |
| P59 | held | Judged 30 times in `zones` |
| P60 | not checked | No run deleted millions of keys |
| P61 | held | Judged 3 times in 3 runs |
| P62 | held | Judged 3,685 times in 2 runs |
| P63 | held | Judged once in `damage` |
| P64 | held | Judged 2 times in `durability` |
| P65 | held | One rolling restart. Probes of one gateway had a gap of 5 s, perhaps its own restart, while the other served |
| P66 | held | Judged 927 times in 34 runs |
| P67 | held | Judged 8 times in `callers` |
| P68 | held | Judged once in `durability` |
| P69 | held | Judged 6 times in `damage` |
| P70 | not checked | No run or probe covered it |
| P71 | held | Judged 254 times in 34 runs |
| P72 | held | Judged 7 times in 5 runs |
| P73 | held | Judged 3 times in `callers` |
| P74 | held | Judged 3 times in `callers` |
| P75 | **broken** | New, and with no case or cause yet. In all four bursts, refusals did not come at once |
| P76 | held | Judged 44,123 times in 34 runs |
| P77 | **broken** | Bugs 128, 576, 660, 661, 662 |
| P78 | held | Judged 13 times in 2 runs |
| P79 | held | Judged 25,053 times in 34 runs |
| P80 | held | Judged 261,425 times in 34 runs |
| P81 | held | Probed once, with read replicas: creating twice, a release and a load |
| P82 | held | Judged once in `callers` |
| P83 | held | Judged 3 times in `security` |
| P84 | held | Judged 2 times in `security` |
| P85 | held | Judged once in `security` |
| P86 | held | Judged 2 times in `security` |
| P87 | held | Judged 2 times in `programs` |
| P88 | not checked | No run or probe covered it |
| P89 | held | By `test/operations`: zones only |
| P91 | held | `check-store` passed a folder, and `s3` ran on SeaweedFS. No MinIO |
| P92 | held | Judged 3 times in 3 runs |
| P93 | **broken** | Bugs 572, 878 |
| P94 | held | Judged 16 times in 2 runs |
| P95 | held | Judged once in `damage` |
| P96 | held | Judged 29 times in 6 runs |
| P97 | held | Judged once in `takedowns` |
| P98 | held | Each refusal in `programs` named both versions, though the drill failed |
| P99 | held | Judged once in `damage` |
| P100 | not checkable here | It needs a long run at scale on idle machines. The short benchmark had a p99 under 4 ms, but missed its own conditions |
| P101 | not checkable here | It needs hundreds of machines |
| P102 | **broken** | Bug 176, in `loads` on two cores |
| P103 | **broken** | Bug 424 |
| P104 | held | Judged 3,231 times in 4 runs |
| P105 | held | Judged 763 times in `stateless-bans-operations` |
| P106 | held | Judged 544 times in `stateless-bans-operations` |
| P107 | held | Judged 2,521 times in `stateless-bans-operations` |
| P108 | **broken** | Bug 424, after a change of the key's type. Bans otherwise outlived drops, imports and restores |
| P109 | held | By `test/operations`: a forced replica, and unreadable bans |
| P110 | **broken** | Bug 463 |
| P111 | held | By `test/operations`: compare-and-set |
| P112 | held | Judged 6 times in 5 runs |
| P113 | held | Probed once, with read replicas: five pages beside inserts |
| P114 | held | Judged 14 times in 5 runs |
| P115 | held | Probed in both layouts: a late write across a seal and a drop, and one dated eight days back. No clock jump |
| P116 | not checked | The churn in `loads` is too short to show that use levels off |
| P117 | **broken** | Bugs 568, 806. The retries in `test/sdk` held |
| P118 | held | Probed once, with read replicas: one misspelt filter |
| P119 | held | By `test/operations`: earlier releases' data and backups, and a rolling upgrade to a patched next version |
| P120 | held | By `test/operations`: resuming only |
| P121 | **broken** | Bug 559 |
| P123 | held | Probed once, with read replicas: with compaction failing, the limit fell to 2 MiB/s and no lower. Deletes took at most 0.09 s, and a flush 0.5 s. No insert was refused |
| P124 | held | Judged 732 times in 3 runs |
| P125 | held | Judged 385 times in 3 runs |
| P126 | held | Judged 214 times in 3 runs |
| P127 | held | Judged 8,268 times in 3 runs |
| P128 | **broken** | Bug 488 |
| P129 | held | Probed in both layouts: namespaces, the limit, and bans across a drop |
| P130 | held | Judged 7,584 times in 3 runs |
| P131 | held | Judged 33,152 times in 3 runs |
| P132 | held | Judged 764 times in 2 runs |
| P133 | held | Judged 17,184 times in 3 runs |
| P134 | held | Judged 29,946 times in 3 runs |
| P135 | **broken** | Bug 905 |
| P136 | held | Judged 27,410 times in 3 runs |
| P137 | **broken** | Bug 890. No stateless run gave a wrong answer |
| P138 | held | Judged once in `query-disks` |
| P139 | held | Judged once in `query-disks` |
| P140 | held | Judged once in `stateless-idle` |
| P201 | **broken** | As P15, P40 and P43 |
| P202 | held | Through P14 and P22 |
| P203 | held | Every cluster ran with no GPU or internet |
| P204 | not checkable here | It describes the design |
| P205 | held | Through P40 in the recorded runs |
| P206 | held | Through P14 and P52. Not every pause lasted 10 s |
| P207 | held | Judged 570 times in 2 runs |
| P208 | not checked | No run or probe covered it |
| P209 | **broken** | Bugs 301, 848 |
| P210 | held | Probed once, with read replicas: one id |
| P211 | held | Probed once, with read replicas: showing, setting and the lower limit |
| P212 | not checked | No run or probe covered it |
| P213 | held | Probed once, with read replicas: a delete, a truncate and dropping the property |
| P214 | held | By `test/operations`: two clusters exchange bans |
| P215 | held | Judged 920 times in 2 runs |
| P216 | held | Judged 304 times in 2 runs |
| P217 | held | Probed in both layouts: eight calls, three commands, the refusals and the limit |
| P218 | held | Probed in both layouts: bans, labels and backups |
| P219 | held | Probed once, with read replicas: a move, the limit and a quota |
| P220 | held | Probed once, with read replicas: compared before and after |
| P221 | held | Judged 616 times in 2 runs |
| P222 | held | Probed once, with read replicas: the list and three refusals |
| P223 | held | Probed in both layouts: a restore and three imports |
| P224 | held | Only by the cases of bug 816 |
| P225 | held | Probed in both layouts: shortened, then lengthened or dropped |
| P226 | held | Probed in both layouts: an iterator across a seal, a call to compact and a kill of its gateway |
| P227 | not checked | No run or probe covered it |
| P228 | held | In the separate record |
| P229 | held | Judged 1,435 times in 2 runs |
| P230 | held | Judged 1,499 times in 2 runs |
| P231 | held | Judged 1,484 times in 2 runs |
| P232 | held | Judged 1,220 times in 2 runs |
| P233 | held | Judged 573 times in 2 runs |
| P234 | held | Judged 571 times in 2 runs |
| P235 | held | Probed in both layouts: 300 vectors of each type, sealed and not, and REST's rounding of Float16. Not Go |
| P236 | held | Judged 1,584 times in 2 runs |
| P237 | held | Probed in both layouts: lowered limits, a new zone and a restore |
| P238 | held | In the separate record |
| P239 | held | In the separate record. No `Observe` or shared session |
| P240 | held | Only `DeleteWhere`, in the separate record |
| P241 | not checked | No run or probe covered it |
| P242 | held | Probed once, with read replicas: a paused gateway held up one of 20 deletes, by 0.49 s |
| P243 | not checked | No run or probe covered it |
| P244 | not checked | No run or probe covered it |
| P245 | held | Probed in both layouts: each format, both tables and a dry run |
| P246 | held | Probed in both layouts: each clause |
| P247 | held | Probed in both layouts: both clauses |
| P248 | not checked | No run or probe covered it |
| P249 | held | Probed in both layouts: indexes and a flipped bit. No wrong clock |
| P250 | **broken** | Bug 804 |
| P251 | held | Probed in both layouts: both options, with a banned row |
| P252 | **broken** | Bug 805 |
| P253 | not checked | No run or probe covered it |
| P254 | held | It took 33 s |
| P255 | not checked | No run or probe covered it |
| P256 | not checked | No run or probe covered it |
| P257 | held | Probed once, with read replicas: it passed a cluster in which a node was killed. It was given no faulty one |
| P258 | held | By `test/operations`: only the refusal of `--raise` |
| P259 | held | Only the archive for Linux on x86-64 was built and listed |
| P260 | not checkable here | It needs container images and systemd |
| P261 | held | By `test/deploy` and the rendered chart. No Kubernetes |
| P262 | held | Probed once, with read replicas: only 200 from ready nodes |
