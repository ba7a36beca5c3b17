# The last result for each promise

The numbers are those of [the list of promises](../../test/promises/promises.md). P90 (`tidewater reshard`) was never built, and has left it. This page has no row for P122 (the audit log), which was built later.

**The last result** is from the newest runs of [the promise check](../../test/promises/README.md) that judged the promise, and is filled in by `test/promises/run results`.
[The journal](promise-checks.md) lists those runs, and gives the cause of each failure. "Held" means that no run broke the part of the promise that the check covers, which the last column describes.
A wrong answer is charged to the promises that it most directly breaks. P58 is shown as broken by the runs that set the vector cache to zero, in which reads that need vectors fail while the store is down.
The [known issues](../../docs/known-issues.md) break some promises in ways that these runs do not reach.

**Earlier results** are from the same check at 624ed7e: 45 runs, 1,805,754 calls (1,726,657 succeeded) and 1,437 faults, on five cores with the nodes' folders in memory.
Results that say "at be6a994" are from the drills that were added later, in [a few runs each](promise-checks.md#be6a994-with-new-drills), and name their profile.
A name and a number, such as `late` 108, are a profile and a seed. Tests are in `test/regression`, and are named by function. "Not checked" means by this check.

"Held" speaks only of these runs. The reproductions in journal/bugs/README.md break many more of the promises, and each names the ones that it breaks.

| # | Last result | Scope, and earlier results |
|---|---|---|
| P1 | held at c40d27d in 1 run | held at be6a994 (`durability`): with two of three disks slowed, each write waited for one of them, and was then in two logs. No unsynced data can be lost here; the simulator's power cuts and `TestCrashAtEveryWrite` check that |
| P2 | held at c40d27d in 39 runs | held: 379,725 acknowledged writes with timestamps, 233 faults with kills, and a full audit after each run |
| P3 | held at c40d27d in 39 runs | held: 77 times, with 708 calls of audits |
| P4 | held at c40d27d in 5 runs | held: 852 writes in 13 losses of the majority |
| P5 | held at c40d27d in 25 runs | **BROKEN**: a pymilvus write that had applied is reported as refused when its automatic retry meets a gateway with no leader (`network` 141). `test_applied_write_is_not_reported_as_refused`. Otherwise held: 1,866 refused inserts, and the refused deletes |
| P6 | held at c40d27d in 39 runs | held: 4,361 inserts with unknown outcomes; 1,437 faults. A pymilvus upsert is allowed to apply twice while its call lasts; `test_resent_upsert_spares_a_later_upsert` shows that it does |
| P7 | held at c40d27d in 25 runs | held: 4,085 failed writes (the words, and code 5 only for an unknown outcome) |
| P8 | held at c40d27d in 39 runs | **BROKEN**: a delayed first attempt of an acknowledged pymilvus upsert overwrote a later acknowledged upsert, in 14 of 22 tries (`late`, seed 108). `test_stale_attempt_spares_a_later_upsert`. Otherwise held in 1,069,734 reads |
| P9 | held at c40d27d in 39 runs | held: 379,725 writes, all in order. Three, just after a pause of the majority, were stamped up to 5.5 s before they were sent (`auto` 134) |
| P10 | held at c40d27d in 3 runs | held: 2,025 counts of staged inserts and deletes on one shard, under faults. Not checked for each shard of several |
| P11 | held at c40d27d in 3 runs | held: 42,170 calls under faults |
| P12 | held at c40d27d in 37 runs | held: 477 repeated writes under faults |
| P13 | held at c40d27d in 1 run | held at be6a994 (`durability`): a flush did not end while the store took no writes, and its rows were in the store when it did. No read needed a flush |
| P14 | held at c40d27d in 39 runs | **BROKEN** by P8's bug, which loses an acknowledged write. Otherwise held: 516,901 checks of rows and snapshots, 1,437 faults |
| P15 | **BROKEN** at c40d27d in `late` 988474; held in 38 other runs | **BROKEN** by the bugs of P41 and P42, which bring rows back. Otherwise held: 303,767 reads, 1,437 faults |
| P16 | held at c40d27d in 39 runs | held, apart from writes lost to P8 and P44: 210,176 exact searches, 1,437 faults |
| P17 | held at c40d27d in 39 runs | **BROKEN** in its timestamp: just after a shard regains its majority, bounded queries report a snapshot as old as the outage, 6.5 s in the test (`metrics` 123, `wide` 132, `auto` 134). Their rows were right. `test_bounded_snapshot_after_an_outage`. Otherwise held: 1,318,962 checks |
| P18 | held at c40d27d in 39 runs | held: 181,325 checks, 1,437 faults |
| P19 | held at c40d27d in 39 runs | held: 185,331 checks, 1,437 faults |
| P20 | held at c40d27d in 39 runs | held: 1,170,362 results, and the counter after every fault |
| P21 | **BROKEN** at c40d27d in `late` 988474; held in 38 other runs | held, apart from writes lost to P8: 772,071 reads, 1,437 faults |
| P22 | held at c40d27d in 39 runs | held: 70,896 of 70,896 found, on collections of under 40,000 rows |
| P23 | held at c40d27d in 35 runs | held: 7,380 reads under load. Not checked when idle |
| P24 | held at c40d27d in 39 runs | held: 45,522 checks. Timestamps in the future were not tried |
| P25 | held at c40d27d in 39 runs | held: 863,139 results, under all three metrics, with near-duplicates |
| P26 | held at c40d27d in 39 runs | held, apart from writes lost to P8: 1,207,439 checks |
| P27 | held at c40d27d in 39 runs | held: 19 kinds of filter, 1,401,109 checks |
| P28 | held at c40d27d in 39 runs | held: 2,565,524 rows |
| P29 | held at c40d27d in 39 runs | held for several vectors and `offset`, in every run. `round_decimal` not checked |
| P30 | held at c40d27d in 38 runs | held: 22,912 range searches |
| P31 | **BROKEN** at c40d27d in `late` 988474; held in 38 other runs | held, apart from rows lost, brought back or misreported by P5, P8, P41, P42 and P44: 118,195 counts |
| P32 | held at c40d27d in 39 runs | held, apart from writes lost to P8: 607,939 checks |
| P33 | held at c40d27d in 39 runs | held: 189,455 reads by key |
| P34 | held at c40d27d in 37 runs | held: 11,586 pages and whole iterations, under faults. (pymilvus itself fails to escape a key with a quote in it) |
| P35 | **BROKEN** at c40d27d in `programs` 822837 | `programs` runs both stock SDKs' iterators over 2,000 rows, under overwrites, deletes, inserts and killed nodes. Go's keeps the promise. Node's skips rows if others are inserted meanwhile ([bug 162](../bugs/bug-162-node-iterator-under-inserts.md), open). At aa893e9 it also ended silently when a page failed; it now throws (bug 161, fixed) |
| P36 | held at c40d27d in 39 runs | held: 543 kinds-in-a-run of 100 searches or more, but on small, easy collections |
| P37 | held at c40d27d in 1 run | `loads` compares the metric with brute force for seven kinds of search on 100,000 rows, 600 searches each, to within 0.03 plus three standard errors. Kinds that share a series are not checked |
| P38 | held at c40d27d in 39 runs | held for `recall: 1`: 21,874 searches. FLAT not checked |
| P39 | held at c40d27d in 39 runs | held: 1,069,534 reads, with seals every 150 to 500 ms in most runs; the counter after every fault |
| P40 | **BROKEN** at c40d27d in `late` 988474; held in 38 other runs | **BROKEN** by the bugs of P41 and P42. Otherwise held: 1,035,418 reads, 1,437 faults |
| P41 | held at c40d27d in 37 runs | **BROKEN** when slow clocks are corrected by a restart during the retry (`clocks` 131). `test_retry_across_a_restart_that_corrects_the_clocks[insert]`. Otherwise held: 1,027 lost replies. At be6a994 (`takedowns`) a resent insert came back in a collection that had been created anew (bug 124), but not after a large delete, a restart or a restore |
| P42 | **BROKEN** at c40d27d in `late` 988474; held in 38 other runs | **BROKEN** twice. A pymilvus insert that is as late as that client's last one counts as prompt, which no document lists (`long-outage` 115, `timing` 130, `wide` 132, `auto` 134): `test_second_delayed_insert_spares_a_takedown`. A REST insert held by a proxy that stays connected came back in 8 of 8 tries (`late` 108): bug 40, whose test is that profile; see also `test_rest_insert_that_waited_in_a_load_balancer`. 1,175 late inserts in all |
| P43 | held at c40d27d in 1 run | held: 80 checks of restores and 6 runs of `force-recover`, under load |
| P44 | held at c40d27d in 39 runs | **BROKEN** as P41 is (`clocks` 131). `test_retry_across_a_restart_that_corrects_the_clocks[delete]`. Otherwise held: 565 resent or late deletes |
| P45 | held at 624ed7e | held with no faults: no new insert of a deleted key failed. Under faults some are refused, as carved out. No later run has judged it. The open bugs [148](../bugs/bug-148-identical-calls-from-several-threads.md) and [155](../bugs/bug-155-relisting-that-cannot-be-challenged.md) make some relistings fail |
| P46 | held at c40d27d in 39 runs | held: 250,923 deletes, by key and by filter. The count of a delete by filter was not checked. At be6a994 (`takedowns`) seven filters that are easily misread removed and counted the right rows, or were refused; five of them removed the wrong rows at 624ed7e |
| P47 | held at c40d27d in 5 runs | held: 7,761 reads of collections that came and went, under faults. Writes after a drop not checked. At be6a994 (`takedowns`) a write after a drop was refused |
| P48 | held at c40d27d in 4 runs | held: 15,522 checks, and every search of the `metrics` runs |
| P49 | held at c40d27d in 1 run | held at be6a994 (`takedowns`) for a drop, a release and a drop of an index that pymilvus resent. At 624ed7e a resent drop destroyed the new collection after 260 other drops (bug 35). Delayed calls were not tried |
| P50 | held at c40d27d in 1 run | held at be6a994 (`takedowns`): a drop with two of three replicas dead, and a gateway killed at two steps of a drop |
| P51 | held at c40d27d in 1 run | held at be6a994 (`erasure`) with a limit of 5 minutes, under faults: rows that were deleted, overwritten or dropped, in a busy collection and in idle ones |
| P52 | held at c40d27d in 31 runs | held: 531 faults on one node |
| P53 | held at c40d27d in 31 runs | held: 531 faults on one node, for deletes by key and by filter |
| P54 | held at c40d27d in 31 runs | **BROKEN** for counts: up to 3.2 s behind deletes of 239,000 keys, on shared cores (`bulk` 106, 137). `test_count_behind_a_bulk_delete`. Searches, gets and queries held in 531 faults. **BROKEN** for other reads too at 48ea508, in `back-to-back` 190934 ([bug 183](../bugs/bug-183-read-is-hedged-only-once.md)) |
| P55 | held at c40d27d in 27 runs | held: 115 bad disks alone, and more in storms; no wrong answer |
| P56 | **BROKEN** at c40d27d in `slow-bulk` 420380; held in 3 other runs | **BROKEN** for queries, counts and deletes by filter: with one slow query node 56 to 81% take 0.2 s for as long as it lasts, against 2 to 16 ms with a dead one (`slow` 144). `test_slow_query_node_costs_no_more_than_a_dead_one`. Searches, gets, inserts and deletes by key held at the 90th percentile; 45 slow nodes. Beside a slow gateway, single deletes by filter twice passed 150 ms (`slow` 129, `balancer-auto` 126). The failure at c40d27d was one stall of half a second during a large insert, and is filed under [bug 176](../bugs/bug-176-searches-beside-a-backfill.md#beside-a-slow-log-replica) |
| P57 | held at c40d27d in 39 runs | held, apart from the bugs above: 1,085 faults or storms, each followed by service within 90 s |
| P58 | **BROKEN** at c40d27d in `s3` 745839, `store` 459321; held in 9 other runs | **BROKEN** twice. If the gateways lose the store first, every read fails from 5 minutes into the outage: `test_queries_outlast_a_long_store_outage`. Reads that need vectors fail (`store` 105 and 133, `s3` 112 and 143): `test_reads_of_a_large_collection_without_the_store`. Otherwise held: 140,882 calls in 44 outages, one of 320 s without meta nodes. Since [bug 85](../bugs/bug-085-large-collection-without-the-store.md) was fixed, O no longer makes the exception at 512 MiB, but only for vectors that a query node has no room for |
| P59 | held at c40d27d in 1 run | held: 39 zone faults, some of them bursts of partitions of 50 to 700 ms |
| P60 | held at c40d27d in 3 runs | held where every role shares a process, and behind deletes of 239,000 keys but for counts. The other cases not checked |
| P61 | held at c40d27d in 10 runs | held: 17 times |
| P62 | held at c40d27d in 4 runs | **BROKEN** as P41 is. Otherwise held in 21 jumps; timestamps run at half speed while clocks are set back |
| P63 | held at c40d27d in 1 run | held in part at be6a994 (`damage`): a dead leader's replicas were replaced in 11 to 12 s. A failed disk is left to `TestAFailedLogDiskIsReportedAndReplacedAndCanReturn`, and evening out to the fault scenario `replicas-even-out` |
| P64 | held at c40d27d in 1 run | held at be6a994 (`durability`) for a pause and for lost packets. No restart of a query node gave a wrong answer |
| P65 | held at c40d27d in 1 run | held: 1 rolling restart and 11 single ones, for right answers; the times of single ones only |
| P66 | held at c40d27d in 39 runs | held in part: in 2,745 spells of 4.5 s, no gateway said it was ready while it alone answered nothing |
| P67 | held at c40d27d in 1 run | held at be6a994 (`callers`), for panics injected at four of eight points in each run |
| P68 | held at c40d27d in 1 run | held in part at be6a994 (`durability`): a backlog was refused at 257 MiB, a delete was taken, and inserts resumed. Disks are left to `test/operations/full_disks_test.go`, and to the tests of bugs 55, 58 and 112 |
| P69 | held at c40d27d in 1 run | held in part at be6a994 (`damage`): a flipped bit in a base file or a query node's copy, and a flipped or missing record. Other kinds of damage are left to the tests of bugs 64, 65 and 111 |
| P70 | held at c40d27d in 4 runs | held in part: changes of metric, drops and restores under faults ended no process |
| P71 | held at c40d27d in 39 runs | held for these clients: no process ended by itself in 1,805,754 calls. No abuse was tried |
| P72 | held at c40d27d in 2 runs | held in part at be6a994 (`callers`): no delete failed or waited 3 s behind three kinds of costly read. Floods are left to `TestNoCallerStopsTheOthers`, `TestSaturatedGatewayStillTakesDeletes` and the tests of bugs 69, 114 and 135 |
| P73 | held at c40d27d in 1 run | held at be6a994 (`callers`) for three kinds of costly filter whose callers reached their deadlines. **BROKEN** at 624ed7e (bug 74) |
| P74 | held at c40d27d in 1 run | held in part at be6a994 (`callers`): no ordinary search failed or waited 1 s behind those reads. Memory and connections are left to `TestNoCallerStopsTheOthers` and the tests of bugs 115 and 135 |
| P75 | held at c40d27d in 1 run | `loads` offers one gateway 1,500 large searches a second for 6 s. Saturation by inserts is not checked |
| P76 | held at c40d27d in 1 run | held in part at be6a994 (`callers`): seven limits, each at its value and one beyond, over REST |
| P77 | held at c40d27d in 39 runs | held for pymilvus: 151,748 reads, and its writes. The other clients not checked |
| P78 | held at c40d27d in 2 runs | held in part at be6a994 (`callers`, `damage`): 16 unsupported calls and options. The API fuzzer in `test/fuzz` tries more |
| P79 | **BROKEN** at c40d27d in `late` 988474; held in 38 other runs | held, apart from P42: 141,502 reads, and the writes |
| P80 | held at c40d27d in 39 runs | held: both kinds of key, auto IDs, JSON, null and dynamic fields, three metrics, 32 to 768 dimensions. Defaults and Float not checked |
| P81 | held at c40d27d in 3 runs | held in part: release stops reads, and a new collection is loaded |
| P82 | held at c40d27d in 1 run | held at be6a994 (`callers`), but `pending_index_rows` was not checked |
| P83 | held at c40d27d in 1 run | held at be6a994 (`security`): every gRPC method and every listening port, with no token, a wrong one, no certificate and another cluster's |
| P84 | held at c40d27d in 1 run | held at be6a994 (`security`) for every gRPC method, ten REST routes and five pages of the status port. **BROKEN** at 624ed7e (bug 80) |
| P85 | held at c40d27d in 1 run | held at be6a994 (`security`) |
| P86 | held at c40d27d in 1 run | held at be6a994 (`security`), under writes. **BROKEN** at 624ed7e, where a renewed certificate lost its hosts (bug 83) |
| P87 | held at c40d27d in 1 run | `programs` builds a clean clone of the commit, for this machine and for arm64, and runs `version`. The arm64 binary is not run |
| P88 | held at c40d27d in 39 runs | held in part: every run restarts nodes by their `argv`, with intact, old and empty folders |
| P89 | held at c40d27d in 39 runs | held in part: every run relies on `ready` and `leader_of` |
| P91 | held at c40d27d in 2 runs | held on SeaweedFS, in the `s3` runs, apart from P58. A store that does not exclude was not tried |
| P92 | held at c40d27d in 3 runs | held in part: 6 drains under load, after which a kill cost nothing. The number of copies was not checked |
| P93 | held at c40d27d in 1 run | held in part: 6 times without `--accept-data-loss`, under load |
| P94 | held at c40d27d in 1 run | held: 84 checks of exports, under faults; backups through P96 |
| P95 | held at c40d27d in 1 run | held at be6a994 (`damage`): 40,000 rows with repeated keys, stopped by a bad row and resumed |
| P96 | held at c40d27d in 2 runs | held in part: 80 checks of restores under new names, under faults. Gaps were not tried. At be6a994 (`takedowns`) restores under the old name, a killed restore and two damaged backups held too |
| P97 | held at c40d27d in 1 run | held in part at be6a994 (`takedowns`): status exits with 0 when well, and with 1 while shards are stalled. `TestAlertsUseMetricsThatNodesExport` and `TestPrometheusAcceptsTheRules` check the alerts' form. **No test** checks that each alert fires |
| P98 | held at c40d27d in 1 run | `programs` gives an unknown version to a greeting to each role, an export, a backup, the catalog, a view and a file of rows. Logs and the record of takedowns are left to their packages' tests |
| P99 | held at c40d27d in 1 run | held in part at be6a994 (`damage`): a new query node got regions, and a stream node at a new address took a dead one's replicas. Every run replaces disks under their old addresses |
| P100 | held at c40d27d in 1 run | `loads` checks a small case: 200 queries a second on 100,000 rows for 30 s. That is too short to show a steady state, and with the folders in memory a sync costs nothing. [The measurements](../../docs/performance.md) are of larger cases |
| P101 | **BROKEN** in the measurements on 600 machines, which are older than 624ed7e; not measured since | This check cannot judge it: it runs on a few cores of one machine, and the load needs about 180 cores and 150 GB. **No test** checks it. [The measurements](../../docs/performance.md) met it in one run of three on 177 cores, with light compaction. They missed it on 96 and 128 cores, and on 600 machines, where the strong p99 was 126 ms. The fixes since then cost about a tenth more processor time |
| P102 | held at c40d27d in 1 run | `loads` adds a backfill to the load of P100, and holds searches and small writes to P100's limits, and the backfill to its pace. **BROKEN** at aa893e9 in two runs of three, on three cores (`loads` 521368 and 752975). That is [bug 176](../bugs/bug-176-searches-beside-a-backfill.md), and a run that holds does not show that it is gone |
| P103 | held in 6 runs, up to c3451cb | The `bans` profiles race bans against gRPC, REST and pymilvus, and try every banned key again after all nodes are killed. Bans by filter and `deletes_are_bans` are left to `test/operations` and `test_bans.py` |
| P104 | held in 6 runs, up to c3451cb | Each ban is also judged as a delete, by every rule above |
| P105 | **BROKEN** at 83961d9 in `bans-harsh` 1216 (bug 303, fixed); held in 5 later runs | Checked over gRPC and REST. P5 judges the refused call's other rows. That the error names every banned key is not checked |
| P106 | held in 6 runs, up to c3451cb | The second sentence is judged as P103 |
| P107 | held in 6 runs, up to c3451cb | Only the IDs that `bans/get` returns are checked |
| P108 | not checked | `bans-operations` restores under another name, which is judged as P43 and P96. The rest is left to `test/operations` |
| P109 | not checked | `bans-operations` runs the command without that flag, which is judged as P103. The rest is left to `test/operations` and the shard's tests |
| P110 | held in 6 runs, up to c3451cb | The `bans` profiles race upserts and deletes of one key over gRPC, with snapshots as old as the run. Resent calls are not checked |
| P111 | not checked | P5 judges those that are refused. The outcome `partial` is left to `test/operations` |
| P112 | held in 9 runs, up to c3451cb | Every search is judged, and `twins` has many copies. That a cut keeps the lowest keys is not checked |
| P113 | not checked | Left to `internal/api/milvus/pages_test.go` |
| P114 | held in 4 runs, up to c3451cb | No restore by the operator or a keeper may exit with 3. `takedowns` judges a listing and a release as P96 |
| P115 | not checked | No run lasts for a horizon. Left to `test_horizon.py` |
| P116 | not checked | Left to `test/soak` |
| P117 | not checked | Left to `test/sdk` and `test_retry_ids.py` |
| P118 | not checked | Left to `test_misspelt_fields.py` |
| P119 | not checked | Left to `test/operations` |
| P120 | not checked | Left to `test/operations` and `test_imports.py` |
| P121 | held in 7 runs, up to ba344f5 | The `edits` and `shops` profiles race seven editors and a takedown on the same rows, through pymilvus and REST. They judge every later get, and the keys that each reply lists |
| P123 | not checked | No profile reaches the limit. Left to the simulator and the planner's tests |
| P124 | held in 7 runs, up to ba344f5 | pymilvus's edits have their replies lost, are held up, or are repeated with a retry ID. The second sentence is judged as P121. `ARRAY_REMOVE` is not checked |
| P125 | held in 7 runs, up to ba344f5 | Two editors send versions out of order, with `gt`. The second sentence is judged as P127. `gte` and `error` are not checked |
| P126 | held in 5 runs, up to ba344f5 | In `shops` each row names its collection, and every gateway is read just after each switch. A rename is not checked |
| P127 | held in 5 runs, up to ba344f5 | `shops` follows those steps again and again, while two threads take rows down through the alias. Rows are not listed or edited during a copy. It uses pymilvus 3.0.5, since earlier ones leave out the `write_condition` |
| P128 | not checked | Only forwarded bans are judged, as P127 |
| P129 | not checked | Every run uses `default` |
| P130 | held in 5 runs, up to ba344f5 | `shops` judges the reads, but no retry or restore |
| P131 | held in 5 runs, up to ba344f5 | `shops` drops sealed and unsealed rows while more arrive, and uses the name again. Restores are not checked |
| P132 | not checked | No read names a partition |
| P133 | held in 5 runs, up to ba344f5 | `shops` reads and edits rows from 10 ms after their `ttl_field`. `collection.ttl.seconds` and the later delete are not checked |
| P134 | held in 7 runs, up to ba344f5 | Each kind is judged after deletes, bans, truncates, dropped partitions and expiry, which also fall between pages. Only through pymilvus |
| P135 | held in 7 runs, up to ba344f5 | Rows are edited and taken down between the pages. That no row is skipped is not checked |
| P136 | held in 7 runs, up to ba344f5 | With filters that 32 rows pass. Of the aggregates, only `count(*)` and `sum` |
| P137 | held in 7 runs, up to ba344f5 | The `stateless-` profiles judge the first clause by all the other rules. The change is not checked |
| P138 | held at 37ee08a in 1 run | Judged as P39 and P51, in the runs that make checkpoints |
| P139 | held at 37ee08a in 1 run | `query-disks`, by all the other rules. Power cuts are left to the fault scenario `query-power-cuts` |
| P140 | held at b7a65b7 in 1 run | `idle` has collections quiesce after 2 s, and judges their answers, but not the time to wake |
| P201 | not checked | |
| P202 | not checked | |
| P203 | not checked | |
| P204 | not checked | |
| P205 | not checked | |
| P206 | not checked | |
| P207 | not checked | |
| P208 | not checked | |
| P209 | not checked | |
| P210 | not checked | |
| P211 | not checked | |
| P212 | not checked | |
| P213 | not checked | |
| P214 | not checked | |
| P215 | not checked | |
| P216 | not checked | |
| P217 | not checked | |
| P218 | not checked | |
| P219 | not checked | |
| P220 | not checked | |
| P221 | not checked | |
| P222 | not checked | |
| P223 | not checked | |
| P224 | not checked | |
| P225 | not checked | |
| P226 | not checked | |
| P227 | not checked | |
| P228 | not checked | |
| P229 | not checked | |
| P230 | not checked | |
| P231 | not checked | |
| P232 | not checked | |
| P233 | not checked | |
| P234 | not checked | |
| P235 | not checked | |
| P236 | not checked | |
| P237 | not checked | |
| P238 | not checked | |
| P239 | not checked | |
| P240 | not checked | |
| P241 | not checked | |
| P242 | not checked | |
| P243 | not checked | |
| P244 | not checked | |
| P245 | not checked | |
| P246 | not checked | |
| P247 | not checked | |
| P248 | not checked | |
| P249 | not checked | |
| P250 | not checked | |
| P251 | not checked | |
| P252 | not checked | |
| P253 | not checked | |
| P254 | not checked | |
| P255 | not checked | |
| P256 | not checked | |
| P257 | not checked | |
| P258 | not checked | |
| P259 | not checked | |
| P260 | not checked | |
| P261 | not checked | |
| P262 | not checked | |
