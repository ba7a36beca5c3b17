# The closing check of this release

An independent review listed what the requirements, the contract and the manual promise, extended [the promise check](../../test/promises/README.md), and ran it before and after the code was frozen.
**No run lost an acknowledged write, undid a takedown or gave a wrong answer.** Of [228 promises](../../test/promises/promises.md), 141 held, 28 are broken by bugs that were already known, and 59 were not checked.

The final runs are of 6547f7f8. Of 47, 33 passed. 13 failed because they were too slow to be timed, or never set one of their scenes, and one failed a rule of readiness. None was repeated to get a pass.

Each cluster shared three cores with its clients, on a machine whose load average was 77 to 150 when we looked. Other work ran on some of those cores. So this is a weak check of the limits on time.
Folders were in memory. Every run had TLS but `security`, which secures a cluster of its own. Profiles named `stateless-` have stateless gateways, and the others have read replicas.

## What was added

| Gap | What judges it now | Planted errors that `run corrupt` caught |
|---|---|---|
| The change feed | `events` (P263 to P267). The feed is replayed to the snapshot of each strong read. Each page read during the faults must match the feed that is read after them | 12 of 12 |
| Versioned deletes | `events` (P268, P269). Four threads send shuffled and repeated events, with bans and plain deletes among them | 4 of 4 |
| Revocations | `revocations` (P270), of four kinds, while gateways are paused or cut off | 4 of 4 |
| The standby | `standby` (P271, P272). The copier is killed at random. The promoted rows must equal the feed's at some timestamp no older than the one reported | 3 of 3 |
| Bulk imports and earlier takedowns | The loaders (P248) | 1 of 1 |

P122 and P141 to P151 were judged but missing from the list, and are in it now, with P263 to P278. CI runs none of the new profiles. Its own two passed after the change, on its seed 11 and without TLS.

## What it found

- **A fence binds a moment late** ([bug 1940](../bugs/bug-1940-fence-is-not-immediate.md)). In all four probes the primary acknowledged a write just after `promote` had called it fenced. The guide now says so, and the final probes allow it a second.
- **Bug 359 showed again,** once: a write with a retry ID was stopped after every node was killed.
- **`stateless-imports` 685817 failed P66.** A gateway said that it was ready for 4.5 s, and no probe got an answer from it. The fault was dropping every packet to that gateway's client port, but not to its status port, and let it dial its peers anew.
  We read that as a fault of the rule, since a gateway cannot see such a firewall. The rule is unchanged, and nobody else has checked that reading.
- **The loaders were out of date.** They expected a bulk import to list again the keys that were deleted before it, which the product now refuses to do, so every run with them failed.
  Alternate jobs now give `as_of` and keep the old expectation. The others must leave those keys out.
- **A planted error found a mistake in the new client.** Its bans had IDs of the wrong form and were refused, so its stream stopped early, and runs passed on few events. "The bans are missing" went uncaught, which showed that. A run now fails unless it judges a ban in the feed.
- **A quota let in 15% too much.** With 20 searches a second, two gateways let in 251 or 252 in 10 s, where the rate and one saved second make 220. We did not find out why.

## The final runs, on 6547f7f8

514,638 calls and 407 faults. 15 runs were stateless. The seconds are those of the faults, which follow any drills.

| Profile | Seed | Seconds | Calls | Faults | Result |
|---|---|---|---|---|---|
| `events` | 539598 | 60 | 15,178 | 14 | Held |
| `stateless-events-harsh` | 474306 | 60 | 10,449 | 11 | Held |
| `stateless-owners` | 49444 | 50 | 8,696 | 10 | Held |
| `bans-operations` | 408987 | 50 | 16,314 | 7 | Held |
| `owners` | 954528 | 50 | 7,133 | 7 | Failed, with no wrong answer: times not judged, at a calm p99 of 1.78 s |
| `stateless-standby` | 693175 | 50 | 11,272 | 10 | Held |
| `stateless-bans-operations` | 188112 | 50 | 13,926 | 10 | Failed, with no wrong answer: times not judged, at a calm p99 of 1.40 s |
| `hybrid` | 831401 | 50 | 13,217 | 11 | Failed, with no wrong answer: no call tested P134 search by ID |
| `standby` | 359850 | 50 | 9,701 | 6 | Failed, with no wrong answer: times not judged, at a calm p99 of 0.59 s |
| `stateless-revocations` | 843479 | 50 | 6,989 | 8 | Held |
| `takedowns` | 879326 | 20 | 21,973 | 10 | Held |
| `stateless-hybrid` | 967260 | 50 | 8,653 | 8 | Failed, with no wrong answer: times not judged, at a calm p99 of 1.29 s; no call tested P134 search by ID |
| `revocations` | 289077 | 50 | 7,289 | 8 | Held |
| `stateless-shops` | 233651 | 50 | 11,289 | 9 | Held |
| `shops-harsh` | 449230 | 50 | 9,387 | 10 | Failed, with no wrong answer: no call tested P124 once, P125 |
| `imports` | 336491 | 50 | 8,580 | 9 | Held |
| `stateless-imports` | 685817 | 50 | 6,546 | 11 | **Failed P66**, and so P137; see above. Times not judged, at a calm p99 of 0.44 s |
| `timing` | 136221 | 50 | 9,893 | 7 | Held |
| `stateless-timing` | 961722 | 50 | 7,694 | 6 | Failed, with no wrong answer: times not judged, at a calm p99 of 0.37 s |
| `stateless-retries` | 823292 | 40 | 8,799 | 10 | Held |
| `power-events` | 951106 | 50 | 10,144 | 10 | Held |
| `audit` | 668236 | 50 | 10,663 | 10 | Held |
| `durability` | 295327 | 15 | 19,426 | 6 | Held |
| `erasure` | 488250 | 15 | 31,859 | 19 | Held |
| `stateless-audit` | 547400 | 50 | 10,549 | 8 | Held |
| `markets` | 218658 | 50 | 13,896 | 9 | Held |
| `stateless-markets` | 769651 | 50 | 13,000 | 10 | Failed, with no wrong answer: times not judged, at a calm p99 of 0.25 s |
| `harsh` | 242581 | 50 | 13,633 | 7 | Held |
| `network` | 66084 | 50 | 13,013 | 9 | Held |
| `stateless-catalog` | 177994 | 50 | 12,656 | 9 | Held |
| `power` | 101321 | 40 | 9,281 | 8 | Held |
| `damage` | 253537 | 15 | 12,636 | 8 | Held |
| `callers` | 37728 | 15 | 12,091 | 8 | Held |
| `slow` | 461526 | 50 | 10,179 | 5 | Held |
| `zones` | 774853 | 50 | 13,487 | 8 | Held |
| `security` | 235783 | 15 | 10,798 | 6 | Held |
| `keepers-harsh` | 463704 | 40 | 6,113 | 8 | Held |
| `stateless-storms` | 189249 | 40 | 9,033 | 17 | Failed, with no wrong answer: times not judged, at a calm p99 of 0.28 s |
| `late-dated` | 900469 | 40 | 6,762 | 6 | Failed, with no wrong answer: times not judged, at a calm p99 of 0.80 s |
| `text-owners` | 667356 | 40 | 6,740 | 7 | Held |
| `idle` | 181492 | 50 | 7,040 | 5 | Failed, with no wrong answer: times not judged, at a calm p99 of 0.80 s; no call tested P124 resent |
| `auto` | 560709 | 40 | 11,259 | 7 | Held |
| `bulk` | 627552 | 40 | 7,741 | 7 | Failed, with no wrong answer: times not judged, at a calm p99 of 0.30 s |
| `stateless-events` | 931360 | 50 | 6,117 | 6 | Failed, with no wrong answer: times not judged, at a calm p99 of 1.98 s |
| `query-disks` | 349543 | 40 | 7,293 | 8 | Held |
| `spares` | 964171 | 40 | 7,449 | 4 | Held |
| `twins` | 538342 | 40 | 8,802 | 10 | Held |

Eight direct probes also ran on that commit, with TLS, in both layouts and without load. They are named in the table of promises, and their script was not kept.
**Later changes were not checked.** When this was written, the product had two: six lines of `internal/cluster/shardclient/write.go` (6af0a765 and 47c6ec6d), and the words of one message of `force-recover`.

## After that review

These were added by an author of the product, and are of bb7e2f63, which has the cure of bug 1930 and not that of 1931.

**The whole fault suite did not pass.** [Of 123 scenarios](whole-fault-suite.tsv), 120 passed, `flood` failed as expected for bug 495, and two failed. Each ran once with a fresh seed, on four cores of its own, with its folders in memory.
The machine was not idle: seven or eight ran side by side, beside `make test` on two other cores, and the last minutes of CI overlapped the first scenario.

| Scenario | What happened |
|---|---|
| `every-workload` | A wrong answer, which is [bug 1931](../bugs/bug-1931-a-stale-catalog-says-not-found.md). It is fixed, and the whole suite has not run since |
| `busy-machines` | After four of its ten faults, no node shared a call for a minute, so the scenario could not set its next scene. Those four broke no promise. We did not find the cause. [Large replies switch that sharing off](../reviews/review-of-busy-nodes.md), and have failed it before |

The eleven promise runs whose times could not be judged ran again with their seeds and TLS, on two cores of their own, to see whether the crowding was the cause. `standby`, `stateless-events`, `stateless-timing`, `idle`, `late-dated` and `stateless-storms` then passed.
`owners`, `bulk`, `stateless-bans-operations`, `stateless-markets` and `stateless-hybrid` were still too slow to be timed, with calm p99s of 0.28 to 0.74 s. They are meant for three or four cores. None gave a wrong answer.

The change to the loaders has had a second reading. Dated jobs keep the old expectation and the others gain a rule, so it is as strict.

## The earlier runs, on 1557fcab

53 runs, with 603,181 calls and 476 faults. The checker changed between them, as described above. The first three or four had no `nft`, and so lost no packets.

| Profile | Seed | Seconds | Calls | Faults | Result |
|---|---|---|---|---|---|
| `shops-harsh` | 237553 | 60 | 14,098 | 7 | Held |
| `stateless-owners` | 962789 | 60 | 10,510 | 12 | **Broke P151** once, which is bug 359. Failed P33, P136, P137 and P147 by the outdated loader |
| `takedowns` | 340940 | 30 | 21,647 | 13 | Held |
| `stateless-bans-operations` | 732922 | 60 | 18,013 | 9 | Held |
| `imports` | 421707 | 60 | 9,316 | 12 | Failed P33, P136 and P147 by the outdated loader |
| `stateless-audit` | 610383 | 60 | 11,318 | 10 | Held |
| `bans-operations` | 697689 | 60 | 19,364 | 8 | Held |
| `stateless-hybrid` | 488539 | 60 | 14,192 | 11 | Held |
| `harsh` | 580989 | 60 | 13,942 | 6 | Held |
| `stateless-markets` | 831978 | 60 | 14,675 | 10 | Held |
| `events` | 630257 | 30 | 5,651 | 5 | Held, but see the note on bans below |
| `durability` | 699100 | 20 | 20,697 | 6 | Held |
| `stateless-revocations` | 232748 | 40 | 6,253 | 7 | Held |
| `imports` | 200299 | 40 | 7,691 | 13 | Held |
| `stateless-retries` | 88574 | 50 | 12,771 | 13 | Held |
| `stateless-events-harsh` | 92258 | 60 | 11,453 | 7 | Held, but see the note on bans below |
| `power-shops` | 496178 | 50 | 10,957 | 10 | Failed, with no wrong answer: no call tested P134 search by ID |
| `revocations` | 473978 | 50 | 7,191 | 8 | Held |
| `keepers-harsh` | 110318 | 50 | 9,297 | 6 | Held |
| `power-events` | 52274 | 50 | 9,092 | 12 | Failed: no call tested P269. See the note on bans below |
| `damage` | 11588 | 20 | 12,615 | 8 | Held |
| `stateless-events` | 410421 | 60 | 10,909 | 14 | Held, but see the note on bans below |
| `events-harsh` | 199405 | 60 | 10,192 | 8 | Held, but see the note on bans below |
| `security` | 217942 | 15 | | | Did not finish. It was given TLS, which this profile does not support |
| `callers` | 748477 | 20 | 13,422 | 10 | Held |
| `standby` | 732414 | 30 | 7,546 | 5 | Failed, and judged no standby: the new client trusted the wrong certificate |
| `security` | 829794 | 15 | 7,697 | 5 | Held |
| `stateless-events-harsh` | 560303 | 50 | 11,851 | 6 | Held |
| `erasure` | 670712 | 15 | 33,250 | 17 | Held |
| `power-events` | 271546 | 50 | 9,630 | 10 | Held |
| `stateless-standby` | 322231 | 50 | 9,639 | 13 | Failed, and judged no standby, for the same reason |
| `events` | 316439 | 50 | 10,516 | 7 | Held |
| `network` | 125183 | 50 | 15,007 | 9 | Held |
| `s3` | 593999 | 40 | 8,729 | 7 | Failed `P58 vectors`, as this profile does with no vector cache. P58 exempts that |
| `auto` | 392046 | 40 | 11,535 | 6 | Held |
| `stateless-standby` | 472286 | 30 | 5,643 | 5 | Held |
| `bulk` | 89004 | 40 | 8,884 | 13 | Held |
| `standby` | 692922 | 40 | 9,169 | 11 | Held |
| `stateless-catalog` | 524908 | 50 | 11,792 | 12 | Held |
| `stateless-events` | 930966 | 50 | 11,473 | 10 | Held |
| `zones` | 29719 | 50 | 12,571 | 7 | Held |
| `owners-harsh` | 120171 | 50 | 8,343 | 10 | Held |
| `stateless-imports` | 479920 | 40 | 7,111 | 9 | Held |
| `slow` | 940395 | 50 | 10,219 | 5 | Held |
| `stateless-storms` | 436149 | 40 | 9,486 | 17 | Held |
| `stateless-idle` | 488144 | 50 | 10,010 | 10 | Failed, with no wrong answer: times not judged, at a calm p99 of 0.29 s |
| `operations` | 922107 | 40 | 13,779 | 5 | Held |
| `text-shops` | 465592 | 50 | 12,443 | 11 | Held |
| `power` | 758316 | 40 | 9,607 | 9 | Held |
| `query-disks` | 107398 | 40 | 9,084 | 10 | Held |
| `machines` | 879546 | 40 | 14,516 | 10 | Held |
| `spares` | 833705 | 40 | 7,695 | 5 | Held |
| `stateless-balancer` | 334436 | 40 | 10,690 | 7 | Failed, with no wrong answer: times not judged, at a calm p99 of 0.11 s |

A note on bans: the five runs so marked had the mistake in the IDs of bans, and say little about versioned events.

## Each promise

"Held" means that these runs saw no breach, and need not cover every clause. A run that failed only for being slow counts for its answers, and not for its times.
"Broken" means that a bug in [the list](../bugs/README.md) that is not fixed breaks some clause. We matched those by reading, starting from [the check before](promises-checked-on-2e07c86e.md), and did not run their tests.
The [known issues](../../docs/known-issues.md) that have no number are not matched to promises here.

| Promise | Result | In these runs |
|---|---|---|
| P1 | held | Held in 1 run, with read replicas |
| P2 | held | Held in 47 runs, both layouts |
| P3 | held | Held in 47 runs, both layouts |
| P4 | held | Held in 5 runs, both layouts |
| P5 | held | Held in 33 runs, both layouts |
| P6 | held | Held in 47 runs, both layouts |
| P7 | held | Held in 28 runs, both layouts |
| P8 | held | Held in 47 runs, both layouts |
| P9 | held | Held in 47 runs, both layouts |
| P10 | held | Held in 1 run, with read replicas |
| P11 | held | Held in 1 run, with read replicas |
| P12 | held | Held in 36 runs, both layouts |
| P13 | held | Held in 1 run, with read replicas |
| P14 | held | Held in 47 runs, both layouts |
| P15 | **broken** by bugs 40, 127, 154, 493, 559, 806 | Held in 47 runs, both layouts |
| P16 | held | Held in 47 runs, both layouts |
| P17 | held | Held in 47 runs, both layouts |
| P18 | held | Held in 47 runs, both layouts |
| P19 | held | Held in 47 runs, both layouts |
| P20 | held | Held in 47 runs, both layouts |
| P21 | held | Held in 47 runs, both layouts |
| P22 | held | Held in 47 runs, both layouts |
| P23 | held | Held in 45 runs, both layouts |
| P24 | held | Held in 47 runs, both layouts |
| P25 | held | Held in 47 runs, both layouts |
| P26 | held | Held in 47 runs, both layouts |
| P27 | held | Held in 47 runs, both layouts |
| P28 | **broken** by bugs 273, 801 | Held in 47 runs, both layouts |
| P29 | held | Held in 47 runs, both layouts |
| P30 | held | Held in 47 runs, both layouts |
| P31 | held | Held in 47 runs, both layouts |
| P32 | held | Held in 47 runs, both layouts |
| P33 | held | Held in 47 runs, both layouts |
| P34 | held | Held in 24 runs, both layouts |
| P35 | **broken** by bugs 162, 571 | No rule of its own was judged |
| P36 | held | Held in 47 runs, both layouts |
| P38 | held | Held in 47 runs, both layouts |
| P39 | held | Held in 47 runs, both layouts |
| P40 | held | Held in 47 runs, both layouts |
| P41 | **broken** by bugs 127, 154, 806 | Held in 46 runs, both layouts |
| P42 | **broken** by bug 493 | Held in 46 runs, both layouts |
| P43 | **broken** by bugs 559, 804 | Held in 1 run, with read replicas |
| P44 | **broken** by bugs 146, 568 | Held in 41 runs, both layouts |
| P45 | **broken** by bugs 148, 359, 848 | No rule of its own was judged |
| P46 | **broken** by bugs 225, 236, 570 | Held in 47 runs, both layouts |
| P47 | held | Held in 4 runs, both layouts |
| P48 | held | Held in 3 runs, both layouts |
| P49 | held | Held in 1 run, with read replicas |
| P50 | held | Held in 1 run, with read replicas |
| P51 | held | Held in 1 run, with read replicas |
| P52 | **broken** by bug 184 | Held in 27 runs, both layouts |
| P53 | held | Held in 27 runs, both layouts |
| P54 | **broken** by bug 890 | Held in 27 runs, both layouts |
| P55 | held | Held in 28 runs, both layouts |
| P56 | **broken** by bug 309 | Held in 1 run, with read replicas |
| P57 | held | Held in 47 runs, both layouts |
| P58 | held | Held in 7 runs, both layouts |
| P59 | held | Held in 1 run, with read replicas |
| P60 | held | Only on 1557fcab: held in 2 runs, with read replicas |
| P61 | held | Held in 2 runs, with read replicas |
| P62 | held | Held in 2 runs, stateless |
| P63 | held | Held in 1 run, with read replicas |
| P64 | held | Held in 1 run, with read replicas |
| P65 | held | Only on 1557fcab: held in 1 run, with read replicas |
| P66 | **broken** by bugs 232, 233 | Held in 46 runs, both layouts. One run failed it; see above |
| P67 | held | Held in 1 run, with read replicas |
| P68 | held | Held in 1 run, with read replicas |
| P69 | held | Held in 1 run, with read replicas |
| P70 | held | Held in 1 run, with read replicas |
| P71 | held | Held in 47 runs, both layouts |
| P72 | held | Held in 1 run, with read replicas |
| P73 | held | Held in 1 run, with read replicas |
| P74 | held | Held in 1 run, with read replicas |
| P76 | held | Held in 47 runs, both layouts |
| P77 | **broken** by bugs 128, 576, 660, 661, 662 | Held in 47 runs, both layouts |
| P78 | held | Held in 2 runs, with read replicas |
| P79 | held | Held in 47 runs, both layouts |
| P80 | held | Held in 47 runs, both layouts |
| P81 | held | Only on 1557fcab: held in 1 run, with read replicas |
| P82 | held | Held in 1 run, with read replicas |
| P83 | held | Held in 1 run, with read replicas |
| P84 | held | Held in 1 run, with read replicas |
| P85 | held | Held in 1 run, with read replicas |
| P86 | held | Held in 1 run, with read replicas |
| P88 | held | Held in 47 runs, both layouts |
| P89 | held | Held in 46 runs, both layouts |
| P91 | held | Only on 1557fcab: held in 1 run, with read replicas |
| P92 | held | Held in 2 runs, both layouts |
| P93 | **broken** by bug 131 | Only on 1557fcab: held in 2 runs, both layouts. Also probed: it refused while two replicas were paused |
| P94 | held | Held in 2 runs, both layouts |
| P95 | held | Held in 1 run, with read replicas |
| P96 | held | Held in 6 runs, both layouts |
| P97 | held | Held in 1 run, with read replicas |
| P99 | held | Held in 1 run, with read replicas |
| P102 | **broken** by bug 176 | No rule of its own was judged |
| P103 | held | Held in 3 runs, both layouts |
| P104 | held | Held in 14 runs, both layouts |
| P105 | held | Held in 3 runs, both layouts |
| P106 | held | Held in 3 runs, both layouts |
| P107 | held | Held in 3 runs, both layouts |
| P108 | held | Held in 3 runs, both layouts |
| P110 | **broken** by bug 463 | Held in 3 runs, both layouts |
| P112 | held | Held in 11 runs, both layouts |
| P114 | held | Held in 5 runs, both layouts |
| P117 | **broken** by bugs 568, 806 | No rule of its own was judged |
| P121 | **broken** by bug 559 | Held in 11 runs, both layouts |
| P122 | held | Held in 4 runs, both layouts |
| P124 | held | Held in 7 runs, both layouts |
| P125 | held | Held in 9 runs, both layouts |
| P126 | held | Held in 7 runs, both layouts |
| P127 | **broken** by bugs 1325, 1326 | Held in 7 runs, both layouts |
| P128 | held | Probed in both layouts: one switch to a collection with a deleted and a banned key was refused |
| P129 | held | Held in 3 runs, both layouts |
| P130 | held | Held in 7 runs, both layouts |
| P131 | held | Held in 7 runs, both layouts |
| P132 | held | Held in 5 runs, both layouts |
| P133 | held | Held in 5 runs, both layouts |
| P134 | **broken** by bug 696 | Held in 11 runs, both layouts |
| P135 | held | Held in 7 runs, both layouts |
| P136 | held | Held in 11 runs, both layouts |
| P137 | **broken** by bugs 309, 890 | Held in 14 runs, stateless |
| P138 | held | Held in 1 run, with read replicas |
| P139 | held | Held in 1 run, with read replicas |
| P141 | held | Held in 2 runs, both layouts |
| P142 | held | Held in 2 runs, both layouts |
| P143 | held | Held in 3 runs, both layouts |
| P144 | held | Held in 3 runs, both layouts |
| P145 | held | Held in 3 runs, both layouts |
| P146 | held | Held in 3 runs, both layouts |
| P147 | held | Held in 4 runs, both layouts |
| P148 | held | Held in 2 runs, both layouts |
| P149 | held | Held in 1 run, with read replicas |
| P150 | held | Through the other rules, in the `power` profiles |
| P151 | **broken** by bug 359 | Held in 3 runs, both layouts. It broke once on 1557fcab |
| P201 | **broken**, as P15 and P43 | No rule of its own was judged |
| P202 | held | Through P14 and P22 |
| P203 | held | No run had a GPU or the internet |
| P205 | held | Through P40 |
| P206 | held | Through P14 and P52. Few pauses lasted 10 s |
| P207 | held | Held in 2 runs, both layouts |
| P209 | **broken** by bugs 301, 848 | No rule of its own was judged |
| P215 | held | Held in 2 runs, both layouts |
| P216 | held | Held in 2 runs, both layouts |
| P221 | held | Held in 2 runs, both layouts |
| P229 | held | Held in 2 runs, both layouts |
| P230 | held | Held in 2 runs, both layouts |
| P231 | held | Held in 2 runs, both layouts |
| P232 | held | Held in 2 runs, both layouts |
| P233 | held | Held in 2 runs, both layouts |
| P234 | held | Held in 2 runs, both layouts |
| P236 | held | Held in 2 runs, both layouts |
| P248 | **broken** by bug 1334 | Held in 4 runs, both layouts. Also probed with `tidewater import` |
| P250 | **broken** by bug 804 | No rule of its own was judged |
| P252 | **broken** by bug 805 | No rule of its own was judged |
| P263 | held | Held in 6 runs, both layouts |
| P264 | held | Held in 6 runs, both layouts |
| P265 | held | Held in 6 runs, both layouts |
| P266 | held | Held in 6 runs, both layouts |
| P267 | held | Held in 6 runs, both layouts. Not renames or expired cursors |
| P268 | held | Held in 6 runs, both layouts |
| P269 | held | Held in 6 runs, both layouts |
| P270 | held | Held in 2 runs, both layouts. Not the drop of a role |
| P271 | held | Held in 2 runs, both layouts |
| P272 | held | Held in 2 runs, both layouts. Not a key that was listed again |
| P273 | held | Probed in both layouts: consent, the copier and the fence, which binds a moment late (bug 1940). Not erasure |
| P274 | held | Probed in both layouts: one grant, three refusals and a rename |
| P275 | held | Probed in both layouts: a collection's quotas, beside 100 deletes and a ban. Not users' quotas or shares |
| P276 | held | Probed in both layouts: a drop. Not a restore or a switch |
| P277 | held | Probed in both layouts: an export and a truncate. Not expiry, definitions or erasure |

## What was not checked

No rule or probe of this check judged these promises. The project's own tests cover many of them, and were not run here.

P37, P75, P87, P98, P100, P101, P109, P111, P113, P115, P116, P118, P119, P120, P123, P140, P204, P208, P210, P211, P212, P213, P214, P217, P218, P219, P220, P222, P223, P224, P225, P226, P227, P228, P235, P237, P238, P239, P240, P241, P242, P243, P244, P245, P246, P247, P249, P251, P253, P254, P255, P256, P257, P258, P259, P260, P261, P262, P278.

- **Scale and speed** (P100, P101), overload (P75), the recall metric (P37) and the levelling of space (P116). Collections here had thousands of rows.
- **Idle collections** (P140). Both `idle` runs failed to see a quiet shard, and we did not find out why.
- **Upgrades, installing and the Go, Java and Node clients.** Every call came from gRPC, REST, pymilvus or the commands.
- **Forced recovery with a loss of data** under load. The one new rule, that it gives up no replica that may be running, had one probe in each layout.
- **A name's takedowns** (P128) through renames and restores, and **quotas** under faults. Each had one probe in each layout.
- **The feed and the standby on S3,** their speed, and the standby's lag. Promotion under faults was always a drill, after the last fault.
- **S3 and wrong clocks** on the final commit, but for the short clock faults of some profiles. `s3` ran only on 1557fcab, and `clocks`, `long-outage`, `long-no-meta`, `loads`, `programs` and `late` never ran. Nor did any other profile that the tables lack.
