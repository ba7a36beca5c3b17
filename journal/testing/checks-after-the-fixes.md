# The project's own checks, after the fixes of the known bugs

This file records each long run, failures included. [The promise check](promise-checks.md), [the planted bugs](planted-bugs.md) and [the scenarios on S3](fault-suite-on-s3.md) have files of their own.
The machine has 32 cores, and other work was running on the cores that a run did not have.

| Commit | What ran | Seeds | Result |
|---|---|---|---|
| aa893e9 | The fault suite, on six clusters side by side | 5328543737068617384 | 39 scenarios passed and none failed. We stopped it there for lack of time |
| aa893e9 | The simulator | 10,000, from 28156000 | Passed: 346,089 faults, 6,174,434 acknowledged writes and 6,765,177 answers |
| aa893e9 | The API fuzzer, on two cores | From 12452904 | **Failed** after 8 minutes, on seed 12452907: [bug 169](../bugs/bug-169-write-during-a-drop.md) |
| d0e37a9 | The API fuzzer, for an hour on two cores | 30, from 211415866 | Passed. For its last 12 minutes it shared eight cores with other tests |
| 48ea508 | The standard workload against 624ed7e | | [The cost](../performance/earlier-builds.md#what-the-correctness-fixes-cost) |
| 48ea508 | `make lint`, `make test`, `make race`, the quick fault suite and a minute of the fuzzer, from a clean clone on eight cores | 2907108812953436522 and 6 | Passed |
| 48ea508 | `make regression`, on 14 cores | | **Three of 328 cases failed.** The set-up of [bug 146](../bugs/bug-146-delete-by-filter-outlives-its-retry.md) was mended, and the memory of [bug 55](../bugs/bug-055-flood-of-large-deletes.md) reduced. The bucket of [bug 112](../bugs/bug-112-full-store.md) stayed full, because cancelled seals' files arrived after their deletion. That was fixed later |
| 88d3907 | 47 of those cases again, beside that run | | Passed |
| c4e34d4 | CI, from a clean clone on 32 cores | 495313862611479280 | Lint, the tests and the race detector passed. **Two of the 11 quick scenarios failed** while the disk was slow: [bug 184](../bugs/bug-184-failover-on-slow-disks.md) |
| c4e34d4 | `make regression` | | 313 cases passed and none failed. The other 17 are open bugs' |
| 2bde2fa | The quick fault suite, on two clusters, and the fuzzer's two minutes | 495313862611479280 | Passed |
| 2bde2fa | CI | | **One regression case failed**, and all else passed: [bug 185](../bugs/bug-185-force-recover-trusts-an-old-lease.md) |
| 2bde2fa | The tests of bugs 41 to 46, 108 and 109, ten times each | | All 130 passed |
| 2bde2fa | `new-markets` with 2,000,000 rows of 64 dimensions under L2, 300,000 of 384 under COSINE, and 500,000 of 128 under IP. The markets add half as many again | 14923049521362129339, 9214696126703565672, 8362300906414883389 | Passed. At least 798 of each 800 rows were found by their own vectors, the lowest recall was 0.962, and the metric was within 0.01 of the truth |
| 2bde2fa | The simulator | 10,000, from 48338000 | Passed |
| 2bde2fa | The API fuzzer, on four cores that builds shared | From 439139777 | **Failed** after 33 minutes, on seed 439139790: [bug 197](../bugs/bug-197-read-falls-back-on-a-released-view.md) |
| 03d141a | `make regression`, on 12 cores, while 87 of its cases also ran at 203733e | | **Three runs of the Node iterator's tests failed in their set-up**, and no other failed. The two checkouts shared one copy of the Node SDK, and each test ran `npm install` on it. It is now installed once |
| cc717cd | `make lint`, `make race` and the quick fault suite, on eight cores | 4316121395660442213 | Passed |
| 203733e | `make test`, from a fresh clone on two cores | | Passed, in 33 minutes |
| 203733e | The simulator, and the seeds of bugs 31 and 91 | 10,000, from 202444000 | Passed: 346,391 faults, 6,194,342 acknowledged writes and 6,781,745 answers |
| c40d27d | The whole fault suite, each scenario in a process of its own | Fresh for each | 96 of 97 passed. **`zone-long-outage` failed**: [bug 198](../bugs/bug-198-no-service-on-saturated-cores.md) |
| c40d27d | The API fuzzer, six times for ten minutes, on two cores each | 30, from 115072387, 232506305, 531248929, 751100349, 823873263 and 862690120 | Passed |
| c40d27d | The review's original tests, on three to six cores each | | All 204 cases and the five package tests passed. Bug 115's, which asks for six cores, was first given four by mistake, and **failed there** with 3 of 480 inserts refused as overloaded |
| c40d27d | The demo, from a fresh clone, and an upgrade from 624ed7e after every node was killed | | Passed. All 51,842 rows had their values, and the old backup was restored in that cluster and, with consent, in a new one |
| c40d27d | The standard workload against 624ed7e | | [The cost](../performance/earlier-builds.md#what-the-correctness-fixes-cost) |
| b67bba4 | CI, from a clean clone on 32 cores | | All before `make regression` passed. The machine was shut down during that |
| a477143 | CI, from a clean clone on 12 cores | 6 and 172454212 for the fuzzer | Lint, the tests, the race detector, the quick fault suite and the fuzzer passed. We stopped it there, to run the regression tests on newer code |
| 4c02c62 | `make regression`, on 15 cores | | 394 cases passed, and 33 are open bugs'. **One failed in its set-up**: see [bug 214](../bugs/bug-214-delete-by-filter-held-before-its-scan.md) |
| An independent tester's build of the fixes up to bug 252 | Upgrades of a loaded cluster from 624ed7e and aa893e9, after every node was killed, and restores of their backups | | Every row was right |
| bb60693 | The API fuzzer | 6 | **Failed**, and failed in another way after the first correction: [bug 263](../bugs/bug-263-escaped-cursor-was-refused.md). With both, it passed a minute each on seeds 6, 684622321, 356005932 and 359893440 |
| bb60693 | The standard workload against 624ed7e | | [The cost](../performance/earlier-builds.md#what-the-correctness-fixes-cost) |
| 8646de7 | `backups`, `catalog-changes`, `drains`, `gateway-readiness`, `proxy-retries`, `rolling-restart`, `sdk-retries` and `spare-replica`, on four cores each | Fresh for each | All eight passed. The rest of the fault suite has not run since c40d27d, apart from CI's part |
| 8646de7 | The review's original tests of bugs 71 to 84 | | Passed. Its others have not run since c40d27d, though the regression tests have ports of them |
