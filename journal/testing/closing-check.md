# The closing check

An independent review listed the promises afresh from the requirements, the contract and the manual, and then compared its list with [the check's](../../test/promises/promises.md). It extended the check, and ran it with the fault suite on an idle machine. Every run is below.

## What the check had missed

| Gap | What judges it now | How we know that the rule can fail |
|---|---|---|
| Only one drill used TLS | Every profile but `security` and `programs` | |
| No power cut, and nothing tested that the folder store syncs | The `power` profiles (P150) | A build whose log never syncs lost a row. One whose store never syncs could not start again |
| Scores of BM25 and of rankers; most aggregates; rows that an iterator skips; reads that name partitions; renames, added fields, bans by filter, points, times and narrow vectors | Owners (P129, P132, P143 to P146, P151) | `run corrupt` caught all 46 falsehoods of this row and the next two. P151 was added later, and has failed on a real run |
| Bulk import | Loaders (P147) | |
| `collection.ttl.seconds`, and renewals that race the purge | Renewers (P148) | |
| A copy that is under way when an alias is switched | The alias shop (P46, P127) | It found a bug |
| Who took a row down, and when | P122 | `run corrupt` caught all six of its falsehoods |
| Text nodes | The `text-` profiles (P149) | It rests on the other rules |

We could have taught the main checker to allow for every order of concurrent writes in a facet or a BM25 score. That leaves a range of right answers, which would hide small errors.
So an owner is its collection's only writer, repeats each call until it succeeds, and has one right answer. The shops still cover the races, with simpler answers.
[What is still not judged](../../test/faults/coverage.md#what-is-not-checked-under-faults) is beside the fault suite.

## What it found

- **A row was lost** by the first fix of [bug 351](../bugs/bug-351-write-acts-on-an-outdated-copy.md). A key that was listed anew after a switch passed for an outdated copy. This was found by reading, and is fixed.
- **A confirmed takedown showed again.** A delete by filter that looked like a retry skipped that fix altogether. The new scene had passed its first run, so the copy is now often later. This is fixed.
- **A retry ID may not outlast a restart of every node:** [bug 359](../bugs/bug-359-retry-id-across-a-restart.md), which is open. It gives no wrong answer.
- [Bug 339](../bugs/bug-339-convoy-on-the-growing-index.md) still fails under the race detector, on eight cores of its own. Two gateways were not ready a minute after the third storm.
- `busy-nodes` and `busy-machines` could not set their scenes on eight idle cores, since nodes now batch only while processors are scarce. They now keep to three cores. Someone else checked that change.

We read the repairs of bugs 339 and 343 to 348, and the later changes to the product but for a move of code, the heap's settings and the tuning of routes, and found nothing else.
We wrongly suspected that a repeated delete might skip its ban once deletes are bans, and that an edit might miss a write that the tables of recent writes had forgotten.

## On an idle machine, at 2ded6f4

Runs went side by side on 32 cores, each on cores of its own, with TLS and with the nodes' folders in memory. A profile had 90 s of faults, or less after drills.
The `slow` and `busy` scenarios ask to run alone, and ran four at a time. In 1,204 faults and 2,523,987 calls, **no answer was wrong and no row was lost.**
Two cores proved too few for TLS: seven runs were too slow between faults for their times to be judged. `make promises` now gives each run one more.
The scenario of [bug 309](../bugs/bug-309-starved-read-replica-delays-strong-reads.md), `stateless-slow-replica`, had a strong p99 of 10 to 15 ms. No scenario here saturates a link, as bug 347 needs.

| Profile | Seed | Cores | Faults | Calls | Result |
|---|---|---|---|---|---|
| `balancer-auto` | 762499 | 2 | 19 | 16,889 | **times not judged**, at a calm p99 of 0.12 s |
| `bans-operations` | 31481 | 2 | 7 | 24,592 | held |
| `bans` | 332931 | 2 | 10 | 20,215 | **times not judged**, at a calm p99 of 0.39 s |
| `bulk` | 176813 | 2 | 20 | 15,862 | **times not judged**, at a calm p99 of 0.38 s |
| `catalog` | 823212 | 2 | 13 | 20,796 | **times not judged**, at a calm p99 of 0.28 s |
| `edits` | 355878 | 3 | 20 | 14,577 | held |
| `erasure` | 411490 | 2 | 23 | 39,195 | held |
| `harsh` | 339115 | 2 | 10 | 17,313 | held |
| `hybrid` | 816243 | 3 | 19 | 18,389 | held |
| `imports` | 28805 | 3 | 15 | 14,918 | held |
| `keepers` | 613348 | 2 | 16 | 13,406 | **times not judged**, at a calm p99 of 0.26 s |
| `loads` | 409873 | 4 | 7 | 26,690 | held |
| `network` | 203151 | 2 | 17 | 18,019 | held |
| `owners-disks` | 906823 | 3 | 15 | 14,868 | held |
| `owners` | 493015 | 3 | 15 | 15,105 | held |
| `power-owners` | 605081 | 3 | 16 | 14,837 | **P151** (335); **P57 owner** (1) |
| `power-shops` | 108401 | 3 | 17 | 17,148 | **a rule had no call to judge** |
| `power` | 986351 | 2 | 11 | 15,618 | **times not judged**, at a calm p99 of 0.57 s |
| `query-disks` | 613563 | 2 | 14 | 15,284 | held |
| `retries` | 917196 | 2 | 14 | 19,491 | held |
| `shops-harsh` | 704284 | 3 | 14 | 16,940 | held |
| `spares` | 3687 | 2 | 8 | 16,642 | held |
| `stateless-audit` | 8615 | 3 | 17 | 16,989 | held |
| `stateless-hybrid` | 891780 | 3 | 19 | 17,330 | held |
| `stateless-owners` | 777286 | 3 | 12 | 14,888 | held |
| `stateless-storms` | 298905 | 2 | 23 | 16,616 | **times not judged**, at a calm p99 of 0.27 s |
| `takedowns` | 627187 | 2 | 12 | 28,624 | held |
| `text-owners` | 409596 | 3 | 21 | 15,222 | held |
| `timing` | 164519 | 3 | 14 | 13,954 | held |
| `twins` | 564245 | 2 | 15 | 18,341 | held |

| Scenario | Seed | Cores | Faults | Calls | Result |
|---|---|---|---|---|---|
| `aliases` | 728579 | 3 | 9 | 26,419 | passed |
| `bad-disks` | 935410 | 3 | 13 | 55,958 | passed |
| `bans-in-a-storm` | 978450 | 3 | 97 | 37,008 | passed |
| `bulk-deletes` | 149768 | 3 | 10 | 31,553 | passed |
| `busy-machines` | 862085 | 8 | 0 | 170,871 | **FAILED** |
| `busy-nodes` | 293439 | 8 | 0 | 115,781 | **FAILED** |
| `cut-and-delay` | 726189 | 3 | 15 | 50,524 | passed |
| `delete-lag` | 172974 | 3 | 6 | 17,883 | passed |
| `drains` | 601121 | 3 | 15 | 66,172 | passed |
| `edits-in-a-storm` | 600887 | 3 | 97 | 32,932 | passed |
| `flickering-paths` | 3761 | 3 | 4 | 26,147 | passed |
| `flood` | 855322 | 4 | 2 | 20,993 | passed |
| `hand-over-heir` | 234029 | 3 | 10 | 79,612 | passed |
| `hand-over-leader` | 251619 | 3 | 10 | 80,970 | passed |
| `handoff-races` | 485681 | 3 | 5 | 17,682 | passed |
| `iterators` | 670558 | 3 | 11 | 39,093 | passed |
| `kill-and-pause` | 456422 | 3 | 15 | 56,426 | passed |
| `log-power-cuts` | 941234 | 3 | 5 | 11,533 | passed |
| `long-faults` | 739691 | 3 |  |  | **stopped at the deadline, unjudged** |
| `lost-relays` | 205552 | 3 | 8 | 34,261 | passed |
| `new-markets` | 789801 | 4 | 4 | 194,317 | passed |
| `old-disk-majority` | 738663 | 3 | 3 | 10,237 | passed |
| `one-of-each` | 103594 | 3 | 6 | 20,933 | passed |
| `one-way-cuts` | 299195 | 3 | 15 | 50,427 | passed |
| `query-images` | 316605 | 3 | 7 | 14,796 | passed |
| `query-power-cuts` | 577640 | 3 | 7 | 19,730 | passed |
| `regions-reshape` | 916841 | 3 | 11 | 49,603 | passed |
| `replicas-even-out` | 21169 | 3 | 3 | 65,191 | passed |
| `rolling-restart` | 340886 | 3 | 2 | 8,629 | passed |
| `slow-gateway` | 534331 | 8 | 5 | 38,342 | passed |
| `slow-leader-in-part` | 621631 | 8 | 5 | 38,502 | passed |
| `slow-leader` | 432047 | 8 | 6 | 45,771 | passed |
| `slow-machine` | 566252 | 8 | 6 | 67,968 | passed |
| `slow-query-node` | 195304 | 8 | 5 | 38,897 | passed |
| `spare-replica` | 794404 | 3 | 3 | 16,260 | passed |
| `stalled-paths` | 588919 | 3 | 4 | 12,954 | passed |
| `stateless-each-fault` | 355446 | 3 | 19 | 55,297 | passed |
| `stateless-every-workload-in-a-storm` | 567509 | 3 | 97 | 32,274 | passed |
| `stateless-long-faults` | 650712 | 3 | 7 | 51,748 | passed |
| `stateless-slow-replica` | 718004 | 8 | 5 | 38,885 | passed |
| `storm-everywhere` | 8043 | 3 | 97 | 44,149 | passed |
| `storm-everywhere`, under the race detector, without TLS | 21 | 8 | 96 | 51,673 | **FAILED** |
| `stuttering-gateways` | 642575 | 3 | 4 | 25,820 | passed |
| `time-tick-stall` | 131073 | 3 | 2 | 11,008 | passed |
| `zone-loss` | 647112 | 3 |  |  | **stopped at the deadline, unjudged** |

## Again, at 7dad1c5

The product's code had not changed, so this round added profiles that the first had left out. It also gave more cores to the seeds that had gone unjudged, and finished the two scenarios that had been stopped.
The `busy` scenarios had their new set-up. In 540 faults and 1,107,101 calls, **no answer was wrong and no row was lost.**
P151 is bug 359. `s3` turns the vector cache off, so its reads of vectors wait or fail while the store is away, as the check's README says.

| Profile | Seed | Cores | Faults | Calls | Result |
|---|---|---|---|---|---|
| `balancer-auto` | 762499 | 4 | 22 | 20,143 | held |
| `bans` | 332931 | 4 | 15 | 29,975 | held |
| `bulk` | 176813 | 4 | 25 | 17,889 | held |
| `callers` | 322267 | 4 | 8 | 12,240 | held |
| `catalog` | 823212 | 3 | 16 | 23,107 | held |
| `damage` | 83657 | 3 | 9 | 13,951 | held |
| `durability` | 70388 | 3 | 6 | 23,669 | held |
| `edits` | 14700 | 3 | 21 | 14,195 | held |
| `hybrid-disks` | 867951 | 3 | 19 | 16,922 | held |
| `idle` | 741569 | 3 | 18 | 15,564 | held |
| `imports` | 768258 | 3 | 16 | 15,211 | held |
| `keepers` | 613348 | 3 | 18 | 14,090 | held |
| `late-dated` | 567789 | 3 | 20 | 20,345 | held |
| `machines` | 729291 | 3 | 12 | 35,617 | held |
| `owners-disks` | 458778 | 3 | 11 | 9,894 | held |
| `owners` | 883730 | 3 | 14 | 16,778 | held |
| `power-owners` | 827233 | 3 | 20 | 16,693 | **P151** (5) |
| `power-shops` | 108401 | 4 | 22 | 16,876 | held |
| `power` | 986351 | 4 | 21 | 22,992 | held |
| `s3` | 869337 | 3 | 19 | 18,851 | **P58 vectors** (368) |
| `security` | 133791 | 3 | 6 | 8,698 | held |
| `slow` | 393543 | 4 | 7 | 14,747 | held |
| `stateless-audit` | 834602 | 3 | 16 | 17,070 | held |
| `stateless-storms` | 298905 | 3 | 40 | 20,517 | held |
| `stateless-storms` | 788292 | 3 | 26 | 13,835 | held |
| `text-shops` | 722238 | 3 | 14 | 18,359 | held |
| `zones` | 650126 | 4 | 11 | 21,074 | held |

| Scenario | Seed | Cores | Faults | Calls | Result |
|---|---|---|---|---|---|
| `aliases` | 424061 | 3 | 9 | 27,999 | passed |
| `busy-machines` | 862085 | 4 | 11 | 162,630 | passed |
| `busy-nodes` | 293439 | 4 | 10 | 80,589 | passed |
| `delete-lag` | 733720 | 3 | 6 | 18,764 | passed |
| `handoff-races` | 462608 | 3 | 5 | 17,685 | passed |
| `log-power-cuts` | 850051 | 3 | 5 | 11,905 | passed |
| `long-faults` | 739691 | 3 | 9 | 113,629 | passed |
| `query-images` | 996839 | 3 | 7 | 16,535 | passed |
| `query-power-cuts` | 822626 | 3 | 7 | 18,019 | passed |
| `rolling-restart` | 963222 | 3 | 2 | 9,335 | passed |
| `slow-leader-in-part` | 170430 | 8 | 5 | 38,642 | passed |
| `stateless-slow-replica` | 390717 | 8 | 5 | 39,207 | passed |
| `zone-loss` | 647112 | 4 | 7 | 62,860 | passed |

## After the last fix, at d40bd76

One fix, 83532f8, came after that build. It changes when written keys are thinned, which takes 25 hours, so no run here reaches it. We read it, and its condition on the deletes is as strong as before.
There was time for only half a minute of runs.

| Profile | Seed | Cores | Faults | Calls | Result |
|---|---|---|---|---|---|
| `late-dated` | 367213 | 5 | | | **stopped at the deadline, unjudged** |
| `power` | 187546 | 5 | | | **stopped at the deadline, unjudged** |
| `retries` | 670209 | 5 | | | **stopped at the deadline, unjudged** |

| Scenario | Seed | Cores | Faults | Calls | Result |
|---|---|---|---|---|---|
| `bans-briefly` | 686005 | 5 | 3 | 10,345 | passed |
| `edits-briefly` | 679613 | 5 | 2 | 6,356 | passed |
| `log-power-cuts` | 246552 | 5 | 5 | 11,851 | passed |

## Planted bugs

The 33 that had not been run on this design were run at 26a98db, on overloaded cores and without controls. Each was reported as caught, but three of them are caught by a limit on time, which overload can break too.
**On idle cores at 2ded6f4, "hedge a search after 2 s" survived `one-of-each`,** with the seed 11569036159960555914. Its earlier catch had come during the wrong fault.
At 7dad1c5 the same seed caught it during the query node's pause, and so did `kill-and-pause` 384038. Only a few reads waited, all from the same tenth of a second, so we take the catch to be a matter of chance.
`slow-query-node` 76383 caught it by a wide margin, as promise 14.
Fourteen more, whose code had since changed, were caught at fc8d502: the simulator's of promises 7 and 16, and four of the merge and its mask. We stopped the simulator's control unfinished.

The seeds of the 33: acknowledge while the sync runs (10834598846358005639); found a shard again on an empty disk (6983410830590775129); ignore a range's far end (13464887905803513299); forward no takedown to a successor (7908320902526721508); an edit patches the row that was read, not the newest (11989416743728610237); an edit ignores a later delete (6722717895119770199); inherit no bans from a namesake (6342028375328668571); store no bans at a drop (324710672503102444); store no bans at a seal (4045769111253386821); tell no log of a change of index (4022714168787035760); use a lease with no proof that it stands (13923639343315224041); hide no later delete from an iterator (6109933339401105474); take a new snapshot for each page (18027846943924270545); delete by filter whatever has changed (4718892609007418068); apply no delete made during a restore (11718662652453401603); ignore how long a request was delayed (10878595356940942353); trust an old disk (3783842802554169939); take every pymilvus call for a new one (1073784738567636920); hedge a search after 2 s (1948229729148690375); ignore the Go SDK's retry header (4856233516715950495); hold elections after 2 s (15604975844141812870); acknowledge an insert once proposed (8372067510221075295); keep to a relay that has stopped (14555622285724333241); a filter that names no key spares a row (4408726055765255066); acknowledge a delete at once (5738263235749084189); answer after the lease has ended (17021937004313580503); use a lease with no proof that it stands (5703085398417232495); never say that a write was refused (7040703784407721245); believe one voucher (12504934085361801896); ignore a bound under the default (17392455194149145851); trust a token that tracks no reads (14229713576232925398); serve REST at Eventually (13147299374971441653); answer without a quorum (726536680912476681).

## Changes to tests since 26a98db

| Change | As strict? |
|---|---|
| Every round of the fuzzer had text nodes (e0bca3e) | **No.** Query nodes then hardly answered a text search. Only odd seeds have them now |
| P122 accepted a copied ban's record for any banned key, which is older than 26a98db | **No.** It now does so only where takedowns were forwarded. A warning also excused missing records for good, and now fails the closing look-ups |
| `TestFusedRecallUnderChurn` reads at Strong through two gateways, and not at Session through one | Yes for recall. It no longer tries a session |
| The simulator runs up to 500 further seeds until a rare event is seen | Yes. The same seeds are judged, though an event may now be rarer |
| `TestRetaggingDoesNotLockReadersOut` searches, in place of trying a lock | Yes |
| The placement of read replicas; the conditions' test; the calibrator's traffic; `insist` in the aliases' test; the fuzzer's truncates and conditions; `fieldsearch`'s helper; a moved planted bug | Yes |
| P84 lets a read token call `HybridSearch` and `RunAnalyzer`, and a write token `LoadPartitions` | This review's own change. Someone else checked it against docs/security.md |

## Earlier runs, on overloaded cores

These were made while the check was being extended, at a load average of about 200. Most had two shared cores, and 10 to 60 s of faults. "Starved" marks those whose probes had a p99 of over 1.5 s with no fault.
We put their failures down to that, without proof. P3 in `owners-disks` 458778 was no lost row: one page of the closing audit was refused, because its gateway could reach no leader.
That seed and `stateless-storms` 788292 held on the idle machine, as did `hybrid` and `callers` on other seeds. Those runs do not cancel these.

| Commit | Profile | Seed | Faults | Calls | Result |
|---|---|---|---|---|---|
| unknown | `power-shops` | 512426 | 4 | 5,843 | **a rule had no call to judge** |
| unknown | `owners` | 541791 | 1 | 3,099 | **a rule had no call to judge**. No faults. The loader sent an option that is refused |
| unknown | `owners` | 963536 | 12 | 9,970 | **P121 fields** (160); **P124 once** (160); **P57 owner** (1); **times not judged**, at a calm p99 of 0.27 s. Mistakes in the new clients |
| unknown | `owners` | 781202 | 7 | 8,557 | **times not judged**, at a calm p99 of 0.42 s |
| unknown | `imports` | 773281 | 9 | 8,693 | **times not judged**, at a calm p99 of 0.55 s |
| unknown | `power-owners` | 186172 | 8 | 9,362 | **times not judged**, at a calm p99 of 0.40 s |
| c87fe1e | `audit` | 230270 | 5 | 9,393 | **P122 complete** (1); **P122 true** (1); **times not judged**, at a calm p99 of 0.25 s. The check called a delete by filter a delete |
| c87fe1e | `power` | 300034 | 1 | 21,467 | **P57** (1); **P57 keeper** (1); **P71** (102). Planted: the store never syncs |
| c87fe1e | `power` | 803948 | 2 | 2,688 | **P32** (6). Planted: the log never syncs |
| 92ffaaf | `machines` | 360275 | 8 | 9,342 | held |
| 92ffaaf | `balancer` | 864593 | 5 | 7,706 | held |
| 92ffaaf | `late-dated` | 701291 | 5 | 6,397 | held |
| d0bb18b | `operations` | 435074 | 6 | 6,773 | held. Faults that need a command had no token |
| d0bb18b | `edits` | 82286 | 10 | 8,473 | **times not judged**, at a calm p99 of 4.09 s |
| d0bb18b | `text-owners` | 190715 | 12 | 9,212 | **times not judged**, at a calm p99 of 0.40 s |
| d0bb18b | `power` | 889536 | 8 | 8,995 | **times not judged**, at a calm p99 of 1.60 s |
| d0bb18b | `takedowns` | 941343 | 8 | 29,252 | **P97** (1); **a drill did not finish**. The commands had no token |
| d0bb18b | `stateless-audit` | 825344 | 12 | 9,538 | **P122 complete** (1); **P127** (60); **P137** (1); **P46 shop** (120); **times not judged**, at a calm p99 of 5.40 s. Bug 351's shortcut |
| b55ac2d | `owners` | 228246 | 1 | 4,446 | **P23** (28); **P57 owner** (1). No faults; starved. The owner misread narrow vectors |
| b55ac2d | `owners` | 171540 | 3 | 6,636 | **times not judged**, at a calm p99 of 4.93 s |
| b55ac2d | `hybrid` | 673007 | 3 | 14,193 | **P57** (1); **times not judged**, at a calm p99 of 3.81 s. Starved |
| b55ac2d | `callers` | 101092 | 6 | 19,684 | **P67** (4). Starved |
| b55ac2d | `bans` | 476837 | 8 | 7,970 | **times not judged**, at a calm p99 of 6.03 s |
| b55ac2d | `durability` | 146283 | 5 | 20,590 | held |
| b55ac2d | `security` | 24246 | 3 | 3,338 | **a drill did not finish**. It misread one reply |
| b55ac2d | `stateless-storms` | 788292 | 10 | 7,392 | **P137** (1); **P23** (1). Starved |
| b55ac2d | `text-shops` | 542637 | 8 | 8,347 | **times not judged**, at a calm p99 of 0.63 s |
| b55ac2d | `owners-disks` | 458778 | 4 | 5,804 | **P139** (1); **P23** (1); **P3** (1); **times not judged**, at a calm p99 of 2.88 s. Starved |
| b55ac2d | `s3` | 90631 | 3 | 3,993 | held |
| 079a835 | `security` | 226336 | 3 | 8,395 | **P84** (2). The rule's list of calls was old |
| 079a835 | `keepers` | 837607 | 8 | 7,513 | held |
| 079a835 | `damage` | 662736 | 5 | 11,642 | held |
| 079a835 | `stateless-audit` | 825344 | 7 | 7,652 | **times not judged**, at a calm p99 of 1.30 s |
| 079a835 | `takedowns` | 692342 | 8 | 32,091 | **a drill did not finish**. A call ended before it could be resent |
| 079a835 | `programs` | 262312 | 4 | 70,180 | **P35** (1). Bug 162 |
| 079a835 | `loads` | 241516 | 5 | 30,816 | **P100** (1); **P102** (1); **P75** (2). On two shared cores |
| 079a835 | `owners-harsh` | 27865 | 4 | 7,236 | **P57 owner** (1). Bug 359 |
| 079a835 | `stateless-owners` | 722239 | 9 | 9,204 | **P137** (1); **P57 owner** (1). Bug 359, and pymilvus's cached schema |

Two more did not finish. `text-owners` 536163 was given a build without text nodes, and `damage` 383476 asked a new node for its status without TLS. The scenario `edits-briefly` passed at 079a835, with the seed 841600.
