# Everything Tidewater promises

P1 to P102 are the promises of 624ed7e, and later ones are added at the end. Numbers, sentences and sources do not change; only the last two columns are filled in.
Where a document makes an exception to a promise of the requirements or the contract, the promise stands at full strength and the exception is noted after it, as "*Carved out:*".
Those are the exceptions of 624ed7e, and many have gone since. [guarantees.md](../../docs/guarantees.md) and the [known issues](../../docs/known-issues.md) have the present ones.
Measurements (docs/performance.md, docs/capacity.md) are reports, not promises, and are left out.

Sources: **B** the project's original requirements; **C** its contract with clients and operators (C6 is its promise 6); **R** README.md; **A** ARCHITECTURE.md; **G** docs/guarantees.md; **Co** docs/compatibility.md;
**O** docs/operations.md; **D** docs/deployment.md; **S** docs/security.md; **Ba** docs/guide/bans.md; **Cs** docs/guide/compare-and-set.md; **Re** docs/guide/retries.md;
**Br** docs/operate/backup-and-restore.md; **U** docs/operate/upgrades.md. Later promises name their pages in full.

Assumed throughout (G): nodes do not lie, a synced disk has synced, the object store keeps what it acknowledged and its put-if-absent excludes, elapsed time runs at one rate to within 3%.

**The last result** is from the newest runs of [the promise check](../../test/promises/README.md) that judged the promise, and is filled in by `test/promises/run results`.
[The journal](promise-checks.md) and [the closing check](closing-check.md) list those runs, and give the cause of each failure. "Held" means that no run broke the part of the promise that the check covers, which the last column describes.
A wrong answer is charged to the promises that it most directly breaks. P58 is shown as broken by the runs that set the vector cache to zero, in which reads that need vectors fail while the store is down.
The [known issues](../../docs/known-issues.md) break some promises in ways that these runs do not reach.

**Earlier results** are from the same check at 624ed7e: 45 runs, 1,805,754 calls (1,726,657 succeeded) and 1,437 faults, on five cores with the nodes' folders in memory.
Results that say "at be6a994" are from the drills that were added later, in [a few runs each](promise-checks.md#be6a994-with-new-drills), and name their profile.
A name and a number, such as `late` 108, are a profile and a seed. Tests are in `test/regression`, and are named by function. "Not checked" means by this check.

"Held" speaks only of these runs. The reproductions in journal/bugs/README.md break many more of the promises, and each names the ones that it breaks.

## Durability and writes

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P1 | An acknowledged insert or delete is on a majority of its shard's log replicas by the time it is acknowledged. | B, C1, G | held at 7dad1c5 in 1 run | held at be6a994 (`durability`): with two of three disks slowed, each write waited for one of them, and was then in two logs. No unsynced data can be lost here; the simulator's power cuts and `TestCrashAtEveryWrite` check that |
| P2 | An acknowledged insert or delete survives the crash of any minority of the replicas. | B, C1, G | held at 7dad1c5 in 27 runs | held: 379,725 acknowledged writes with timestamps, 233 faults with kills, and a full audit after each run |
| P3 | Killing every node at once and starting them again loses nothing, and service resumes unaided. | G, D | held at 7dad1c5 in 27 runs | held: 77 times, with 708 calls of audits |
| P4 | A shard that has lost its log majority refuses writes and acknowledges none. *Carved out (G): one already on its way may end as "outcome unknown", and the refusal takes 5 s.* | B, C5, G | held at 7dad1c5 in 7 runs | held: 852 writes in 13 losses of the majority |
| P5 | A write that is reported as refused never takes effect, then or later. | G, Co | held at 7dad1c5 in 20 runs | **BROKEN**: a pymilvus write that had applied is reported as refused when its automatic retry meets a gateway with no leader (`network` 141). `test_applied_write_is_not_reported_as_refused`. Otherwise held: 1,866 refused inserts, and the refused deletes |
| P6 | A write whose outcome is unknown takes effect once at most. | G | held at 7dad1c5 in 27 runs | held: 4,361 inserts with unknown outcomes; 1,437 faults. A pymilvus upsert is allowed to apply twice while its call lasts; `test_resent_upsert_spares_a_later_upsert` shows that it does |
| P7 | Every failed write says `refused` or `outcome unknown`, in its reason and in `extra_info["outcome"]` (over REST, `outcome`), with the documented code. | Co | held at 7dad1c5 in 19 runs | held: 4,085 failed writes (the words, and code 5 only for an unknown outcome) |
| P8 | Insert and Upsert both mean that the last write of a key wins, and a row is never a mixture of two writes. | C, Co | held at 7dad1c5 in 27 runs | **BROKEN**: a delayed first attempt of an acknowledged pymilvus upsert overwrote a later acknowledged upsert, in 14 of 22 tries (`late`, seed 108). `test_stale_attempt_spares_a_later_upsert`. Otherwise held in 1,069,734 reads |
| P9 | `MutationResult.timestamp` is the write's timestamp (milliseconds << 18 \| counter; the highest, if it spans shards). | C | held at 7dad1c5 in 27 runs | held: 379,725 writes, all in order. Three, just after a pause of the majority, were stamped up to 5.5 s before they were sent (`auto` 134) |
| P10 | A call that spans shards is atomic on each shard, at any allowed size, and is acknowledged only when all shards have it. | C, G | held at 7dad1c5 in 1 run | held: 2,025 counts of staged inserts and deletes on one shard, under faults. Not checked for each shard of several |
| P11 | Auto IDs are unique; an upsert keeps the keys that it is given, even in a collection with auto IDs. | Co | held at 7dad1c5 in 1 run | held: 42,170 calls under faults |
| P12 | A write with a retry ID (metadata, or pymilvus's request ID) applies at most once, however often it is sent. | Co | held at 7dad1c5 in 26 runs | held: 477 repeated writes under faults |
| P13 | Flush starts a seal of all earlier writes, and GetFlushState reports when they are sealed; neither Flush nor Compact is needed for durability or visibility. | C, Co | held at 7dad1c5 in 1 run | held at be6a994 (`durability`): a flush did not end while the store took no writes, and its rows were in the store when it did. No read needed a flush |

## What a read sees

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P14 | A strong query reflects every write acknowledged before it was sent. | B, C2, G | held at 7dad1c5 in 27 runs | **BROKEN** by P8's bug, which loses an acknowledged write. Otherwise held: 516,901 checks of rows and snapshots, 1,437 faults |
| P15 | A strong query never returns a deleted ID. | B, C2 | held at 7dad1c5 in 27 runs | **BROKEN** by the bugs of P41 and P42, which bring rows back. Otherwise held: 303,767 reads, 1,437 faults |
| P16 | Exact-mode search returns every acknowledged ID: its answer is what comparing with every live row's original vector would give. | B, C2, Co | held at 7dad1c5 in 27 runs | held, apart from writes lost to P8 and P44: 210,176 exact searches, 1,437 faults |
| P17 | A bounded query sees a snapshot no older than its bound (2 s, or `max_staleness_ms`), or it fails. | B, C3, G | held at 7dad1c5 in 27 runs | **BROKEN** in its timestamp: just after a shard regains its majority, bounded queries report a snapshot as old as the outage, 6.5 s in the test (`metrics` 123, `wide` 132, `auto` 134). Their rows were right. `test_bounded_snapshot_after_an_outage`. Otherwise held: 1,318,962 checks |
| P18 | A session query always sees that client's own writes, through any gateway. Without `tracks_reads` it is served as Strong. | B, C3, C, Co | held at 7dad1c5 in 27 runs | held: 181,325 checks, 1,437 faults |
| P19 | A session's snapshots never go backward. | B, C3 | held at 7dad1c5 in 27 runs | held: 185,331 checks, 1,437 faults |
| P20 | No result lists the same ID twice, and `tidewater_merge_duplicates_total` stays at 0. | B, C4, G | held at 7dad1c5 in 27 runs | held: 1,170,362 results, and the counter after every fault |
| P21 | A result reflects every write at or below the snapshot (`session_ts`) that it reports. It may also hide rows deleted later. | C7, G | held at 7dad1c5 in 27 runs | held, apart from writes lost to P8: 772,071 reads, 1,437 faults |
| P22 | An ordinary search for a just-written row's own vector finds it at least 99% of the time, as soon as the level owes it that write. | C8, G | held at 7dad1c5 in 27 runs | held: 70,896 of 70,896 found, on collections of under 40,000 rows |
| P23 | In a healthy cluster `session_ts` is within a second of the wall clock, even when idle. | C, G | held at 7dad1c5 in 24 runs | held: 7,380 reads under load. Not checked when idle |
| P24 | At every level a `guarantee_timestamp` above 2 is a lower bound on the snapshot; one up to a second ahead is waited for, and a later one refused. Customized is also within the default bound. | Co | held at 7dad1c5 in 27 runs | held: 45,522 checks. Timestamps in the future were not tried |
| P25 | Scores are sorted, and within 1% of the true value (0.1% in exact mode), for near-duplicates too; L2 is squared, and IP and COSINE rank as in Milvus. | C, G, Co | held at 7dad1c5 in 27 runs | held: 863,139 results, under all three metrics, with near-duplicates |
| P26 | A search or a query with a limit has k rows whenever k live rows match, with or without a filter. | C, G, Co | held at 7dad1c5 in 27 runs | held, apart from writes lost to P8: 1,207,439 checks |
| P27 | A filter judges a row's latest version, by the documented rules for strings, `like`, nulls, JSON paths and missing dynamic fields, whether or not the field is indexed. | G, Co | held at 7dad1c5 in 27 runs | held: 19 kinds of filter, 1,401,109 checks |
| P28 | Output fields, stored vectors among them, come back as they were written. | Co, O | held at 7dad1c5 in 27 runs | held: 2,565,524 rows |
| P29 | Each vector of a search with several gets its own right answer, and `offset` and `round_decimal` are honoured. | Co | held at 7dad1c5 in 27 runs | held for several vectors and `offset`, in every run. `round_decimal` not checked |
| P30 | A range search returns only scores in its range (`radius` excluded, `range_filter` included), and in exact mode the nearest of them. | G, Co | held at 7dad1c5 in 27 runs | held: 22,912 range searches |
| P31 | `count(*)` is always exact, and `row_count` is an exact, strong count of live rows. | Co | held at 7dad1c5 in 27 runs | held, apart from rows lost, brought back or misreported by P5, P8, P41, P42 and P44: 118,195 counts |
| P32 | A query returns rows by rising key, from one snapshot: the lowest keys if it has a limit, and otherwise every match or a refusal. | Co | held at 7dad1c5 in 27 runs | held, apart from writes lost to P8: 607,939 checks |
| P33 | A get, or a filter that lists keys, keeps every promise, with or without the directory of keys. | G, Co | held at 7dad1c5 in 27 runs | held: 189,455 reads by key |
| P34 | pymilvus's query iterator is a Strong snapshot, less the rows deleted since, through any gateway that was up when it began; past the listed limits it fails and never answers wrongly. | Co, G | held at 7dad1c5 in 17 runs | held: 11,586 pages and whole iterations, under faults. (pymilvus itself fails to escape a key with a quote in it) |
| P35 | The Go and Node SDKs' iterators repeat no key and skip no row that exists throughout. | Co | **BROKEN** at c40d27d in `programs` 822837 | `programs` runs both stock SDKs' iterators over 2,000 rows, under overwrites, deletes, inserts and killed nodes. Go's keeps the promise. Node's skips rows if others are inserted meanwhile ([bug 162](../bugs/bug-162-node-iterator-under-inserts.md), open). At aa893e9 it also ended silently when a page failed; it now throws (bug 161, fixed) |
| P36 | Each kind of search (filtered or not, any k, like the stored rows or not, however rare) averages the recall asked for, 0.95 by default, from its first hundred queries. *Carved out (G): IP with a few very long rows, at k = 1 and 0.99.* | C12, C, G | held at 7dad1c5 in 27 runs | held: 543 kinds-in-a-run of 100 searches or more, but on small, easy collections |
| P37 | The recall metric tells the truth about each kind of search. *Carved out (G): it averages kinds whose filters have one shape.* | C12, G | held at 2ded6f4 in 1 run | `loads` compares the metric with brute force for seven kinds of search on 100,000 rows, 600 searches each, to within 0.03 plus three standard errors. Kinds that share a series are not checked |
| P38 | `recall: 1`, or an index of type FLAT, makes a search exact. | Co | held at 7dad1c5 in 27 runs | held for `recall: 1`: 21,874 searches. FLAT not checked |
| P39 | Regions seal, split, merge, move and are compacted without losing, doubling or bringing back a row; `tidewater_coordinator_miscounts_total` stays at 0. | B, G, D | held at 7dad1c5 in 27 runs | held: 1,069,534 reads, with seals every 150 to 500 ms in most runs; the counter after every fault |

## Takedowns

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P40 | No query or read sent after a delete was acknowledged returns that row, at Strong, Session, or Bounded up to the default bound. | C6, B, G | held at 7dad1c5 in 27 runs | **BROKEN** by the bugs of P41 and P42. Otherwise held: 1,035,418 reads, 1,437 faults |
| P41 | No SDK's automatic retry of an insert or upsert brings back a row whose delete was acknowledged. *Carved out (Co): retries on connections over 10 s old, twin threads, retries after 2 or 5 minutes, very prompt retries.* | C11, G, Co | held at 7dad1c5 in 26 runs | **BROKEN** when slow clocks are corrected by a restart during the retry (`clocks` 131). `test_retry_across_a_restart_that_corrects_the_clocks[insert]`. Otherwise held: 1,027 lost replies. At be6a994 (`takedowns`) a resent insert came back in a collection that had been created anew (bug 124), but not after a large delete, a restart or a restore |
| P42 | No delayed request (held in a proxy, a paused gateway, or an election) brings back a row whose delete was acknowledged. *Carved out (Co): no send time, delays under 200 ms, two calls that waited for one leader, clocks set back.* | C11, G, Co | held at 7dad1c5 in 27 runs | **BROKEN** twice. A pymilvus insert that is as late as that client's last one counts as prompt, which no document lists (`long-outage` 115, `timing` 130, `wide` 132, `auto` 134): `test_second_delayed_insert_spares_a_takedown`. A REST insert held by a proxy that stays connected came back in 8 of 8 tries (`late` 108): bug 40, whose test is that profile; see also `test_rest_insert_that_waited_in_a_load_balancer`. 1,175 late inserts in all |
| P43 | No partial update, restore or recovery command brings back a row whose delete was acknowledged, unless the operator was told exactly what would be lost. *Carved out (G, O): deletes in the last milliseconds of a restore; `force-recover` when a survivor's disk is an old copy.* | C11, G, O | held at 2ded6f4 in 1 run | held: 80 checks of restores and 6 runs of `force-recover`, under load |
| P44 | A resent delete does not erase a later insert. *Carved out (Co): pymilvus on a connection over 10 s old, or a delete that had never run to its end.* | G, Co | held at 7dad1c5 in 27 runs | **BROKEN** as P41 is (`clocks` 131). `test_retry_across_a_restart_that_corrects_the_clocks[delete]`. Otherwise held: 565 resent or late deletes |
| P45 | A new write of a deleted key does bring it back: a new call succeeds, by itself or when repeated. *Carved out (Co): the cases that "cannot be told apart".* | C11, Co | held at 624ed7e | held with no faults: no new insert of a deleted key failed. Under faults some are refused, as carved out. No later run has judged it. The open bugs [148](../bugs/bug-148-identical-calls-from-several-threads.md) and [155](../bugs/bug-155-relisting-that-cannot-be-challenged.md) make some relistings fail |
| P46 | A delete by filter removes every row that matches throughout the call, removes a row only if it matches at that moment, finishes under constant upserts, and counts what it removed. A delete by keys counts the keys. | G, Co | held at 7dad1c5 in 27 runs | held: 250,923 deletes, by key and by filter. The count of a delete by filter was not checked. At be6a994 (`takedowns`) seven filters that are easily misread removed and counted the right rows, or were refused; five of them removed the wrong rows at 624ed7e |
| P47 | A drop is a takedown of every row: once it is acknowledged no log takes a write, and no gateway returns a row at a level that P40 binds, even on nodes that cannot read the store. | G | held at 7dad1c5 in 3 runs | held: 7,761 reads of collections that came and went, under faults. Writes after a drop not checked. At be6a994 (`takedowns`) a write after a drop was refused |
| P48 | After an index is created or dropped, or a load or release is acknowledged, no gateway answers from the old definition. | G, A | held at 7dad1c5 in 3 runs | held: 15,522 checks, and every search of the `metrics` runs |
| P49 | A resent or delayed drop, release or drop of an index spares what has been created or loaded since. *Carved out (Co): three listed cases.* | Co | held at 2ded6f4 in 1 run | held at be6a994 (`takedowns`) for a drop, a release and a drop of an index that pymilvus resent. At 624ed7e a resent drop destroyed the new collection after 260 other drops (bug 35). Delayed calls were not tried |
| P50 | A drop that finds a shard stalled is refused and changes nothing; one that has begun finishes by itself. | O | held at 2ded6f4 in 1 run | held at be6a994 (`takedowns`): a drop with two of three replicas dead, and a gateway killed at two steps of a drop |
| P51 | A deleted or overwritten row's bytes leave every file within 24 hours (or `TIDEWATER_ERASE_WITHIN`), and logs and seal files within a couple of minutes, apart from the listed cases. | O, G | held at 2ded6f4 in 1 run | held at be6a994 (`erasure`) with a limit of 5 minutes, under faults: rows that were deleted, overwritten or dropped, in a busy collection and in idle ones |

## Faults

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P52 | When one node is killed, paused or cut off, strong queries and inserts resume within 1.5 s. *Carved out (G): inserts over 4 MiB, a saturated gateway, counts behind a bulk delete, a gateway that alone cannot reach a leader.* | C9, B, G | held at 7dad1c5 in 24 runs | held: 531 faults on one node |
| P53 | When one node is killed, paused or cut off, deletes resume within 3 s. *Carved out (G): deletes of over 100,000 keys.* | C9, G | held at 7dad1c5 in 24 runs | held: 531 faults on one node, for deletes by key and by filter |
| P54 | When one node is killed, paused or cut off, bounded queries carry on: none fails, and none waits a second. *Carved out (G): a gateway that lags or cannot reach a majority; counts behind a bulk delete.* | C9, G | held at 7dad1c5 in 24 runs | **BROKEN** for counts: up to 3.2 s behind deletes of 239,000 keys, on shared cores (`bulk` 106, 137). `test_count_behind_a_bulk_delete`. Searches, gets and queries held in 531 faults. **BROKEN** for other reads too at 48ea508, in `back-to-back` 190934 ([bug 183](../bugs/bug-183-read-is-hedged-only-once.md)) |
| P55 | A node that returns with an old, empty or damaged disk catches up before it votes or answers. | C10, G | held at 7dad1c5 in 20 runs | held: 115 bad disks alone, and more in storms; no wrong answer |
| P56 | When one node is slow or lossy, latency is back within its limits (p99 80 ms for queries, 150 ms for writes) in 3 s. *Carved out (G): a slow gateway's own clients; gateways beyond the first 16.* | C14, G | held at 7dad1c5 in 2 runs | **BROKEN** for queries, counts and deletes by filter: with one slow query node 56 to 81% take 0.2 s for as long as it lasts, against 2 to 16 ms with a dead one (`slow` 144). `test_slow_query_node_costs_no_more_than_a_dead_one`. Searches, gets, inserts and deletes by key held at the 90th percentile; 45 slow nodes. Beside a slow gateway, single deletes by filter twice passed 150 ms (`slow` 129, `balancer-auto` 126). The failure at c40d27d was one stall of half a second during a large insert, and is filed under [bug 176](../bugs/bug-176-searches-beside-a-backfill.md#beside-a-slow-log-replica) |
| P57 | Killing, pausing, cutting off or restarting nodes, in any combination, may cost time but never a right answer, and service resumes by itself when the faults end. | G | held at 7dad1c5 in 27 runs | held, apart from the bugs above: 1,085 faults or storms, each followed by service within 90 s |
| P58 | Without the object store, the index nodes or the meta nodes, queries and writes go on. *Carved out (O): reads that need float32 vectors beyond a collection's first 512 MiB fail while the store is down; writes stop when the backlog is full.* | G, A, O | **BROKEN** at 7dad1c5 in `s3` 869337; held in 7 other runs | **BROKEN** twice. If the gateways lose the store first, every read fails from 5 minutes into the outage: `test_queries_outlast_a_long_store_outage`. Reads that need vectors fail (`store` 105 and 133, `s3` 112 and 143): `test_reads_of_a_large_collection_without_the_store`. Otherwise held: 140,882 calls in 44 outages, one of 320 s without meta nodes. Since [bug 85](../bugs/bug-085-large-collection-without-the-store.md) was fixed, O no longer makes the exception at 512 MiB, but only for vectors that a query node has no room for |
| P59 | Losing a whole zone of three loses nothing, and the other zones keep the times of P52 to P54. *Carved out (G): two simulator seeds in which a bounded query waited 0.25 s.* | G, D | held at 7dad1c5 in 1 run | held: 39 zone faults, some of them bursts of partitions of 50 to 700 ms |
| P60 | The times of P52 to P54 hold when every role shares the machine that is lost, on busy nodes, during a handover of the lead, and after a delete of millions of keys. | G | held at 7dad1c5 in 2 runs | held where every role shares a process, and behind deletes of 239,000 keys but for counts. The other cases not checked |
| P61 | Any etcd or query node disk can be lost, even all at once. | G, A | held at 7dad1c5 in 6 runs | held: 17 times |
| P62 | Wall clocks may be wrong or jump without breaking a promise, and a jump of under a minute does not enter the timestamps. *Carved out (G): a replica that starts during the jump.* | G | held at 7dad1c5 in 3 runs | **BROKEN** as P41 is. Otherwise held in 21 jumps; timestamps run at half speed while clocks are set back |
| P63 | A dead log replica, or one whose disk has failed, is replaced from a spare node in about 10 s; replicas and leaders are evened out after a fault. | G, O, D | held at 7dad1c5 in 1 run | held in part at be6a994 (`damage`): a dead leader's replicas were replaced in 11 to 12 s. A failed disk is left to `TestAFailedLogDiskIsReportedAndReplacedAndCanReturn`, and evening out to the fault scenario `replicas-even-out` |
| P64 | A query node that is cut off or paused for 10 s keeps its regions, and restarting one is always safe. | G, O | held at 7dad1c5 in 1 run | held at be6a994 (`durability`) for a pause and for lost packets. No restart of a query node gave a wrong answer |
| P65 | Restarting each node as soon as the last is ready keeps service going. | G, D | held at 2ded6f4 in 1 run | held: 1 rolling restart and 11 single ones, for right answers; the times of single ones only |
| P66 | A gateway that says it is ready can answer; it stays ready while collections come and go or one is down for all; one that cannot serve says so within 2 s (3 s if it can read another collection). | C, G, D | held at 7dad1c5 in 27 runs | held in part: in 2,745 spells of 4.5 s, no gateway said it was ready while it alone answered nothing |
| P67 | A panic in one collection's work fails or restarts only that work. | G, O | held at 7dad1c5 in 1 run | held at be6a994 (`callers`), for panics injected at four of eight points in each run |
| P68 | Inserts are refused before they overfill a shard's backlog or a disk, deletes are still taken, and both resume by themselves. | G, O | held at 7dad1c5 in 1 run | held in part at be6a994 (`durability`): a backlog was refused at 257 MiB, a delete was taken, and inserts resumed. Disks are left to `test/operations/full_disks_test.go`, and to the tests of bugs 55, 58 and 112 |
| P69 | A damaged file in the store is mended or reported, a damaged catalog or view is read from its spare, and a query node with a damaged copy reloads it; none gives a wrong answer. | G, O | held at 7dad1c5 in 1 run | held in part at be6a994 (`damage`): a flipped bit in a base file or a query node's copy, and a flipped or missing record. Other kinds of damage are left to the tests of bugs 64, 65 and 111 |
| P70 | Emptying a collection, changing its metric, dropping it or restoring it ends no process and stalls no other collection. | G | held at 7dad1c5 in 1 run | held in part: changes of metric, drops and restores under faults ended no process |

## Callers

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P71 | No sequence of calls ends a process. | C13, G, S | held at 7dad1c5 in 27 runs | held for these clients: no process ended by itself in 1,805,754 calls. No abuse was tried |
| P72 | No sequence of calls blocks deletes; deletes go ahead of waiting inserts and are never refused for lack of processor time. | C13, G, O | held at 7dad1c5 in 1 run | held in part at be6a994 (`callers`): no delete failed or waited 3 s behind three kinds of costly read. Floods are left to `TestNoCallerStopsTheOthers`, `TestSaturatedGatewayStillTakesDeletes` and the tests of bugs 69, 114 and 135 |
| P73 | Work ends, on the gateway and on every query node, when its caller cancels, disconnects or reaches its deadline. | C13, S | held at 7dad1c5 in 1 run | held at be6a994 (`callers`) for three kinds of costly filter whose callers reached their deadlines. **BROKEN** at 624ed7e (bug 74) |
| P74 | No caller holds up the others' ordinary searches: memory, connections and a filter's work stay within the listed budgets. *Carved out (S): no quotas for a token; costly reads queue behind each other.* | S, G | held at 7dad1c5 in 1 run | held in part at be6a994 (`callers`): no ordinary search failed or waited 1 s behind those reads. Memory and connections are left to `TestNoCallerStopsTheOthers` and the tests of bugs 115 and 135 |
| P75 | Past saturation the excess is refused at once with code 8, and the refusals stop when the burst does. | O | held at 2ded6f4 in 1 run | `loads` offers one gateway 1,500 large searches a second for 6 s. Saturation by inserts is not checked |
| P76 | Every request within the listed limits is served, and one beyond them is refused with an error that says so. | Co | held at 7dad1c5 in 1 run | held in part at be6a994 (`callers`): seven limits, each at its value and one beyond, over REST |

## The API

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P77 | Stock clients (pymilvus, the Node and Go SDKs, LangChain, VectorDBBench, curl) work unchanged, and the README's example prints what it shows. | C, R, Co | held at 7dad1c5 in 27 runs | held for pymilvus: 151,748 reads, and its writes. The other clients not checked |
| P78 | Anything unsupported, an unknown or misspelt parameter included, is refused with a `Status` that says so. Nothing pretends to succeed. | C, Co | held at 7dad1c5 in 2 runs | held in part at be6a994 (`callers`, `damage`): 16 unsupported calls and options. The API fuzzer in `test/fuzz` tries more |
| P79 | REST keeps the same promises as gRPC, and Int64 values keep every digit. | G, Co | held at 7dad1c5 in 27 runs | held, apart from P42: 141,502 reads, and the writes |
| P80 | A collection may have an Int64 or VarChar key, auto IDs, and Bool, integer, float, VarChar, JSON, nullable, default and dynamic fields, under L2, IP or COSINE, with up to 4,096 dimensions; every promise holds for each. | Co | held at 7dad1c5 in 27 runs | held: both kinds of key, auto IDs, JSON, null and dynamic fields, three metrics, 32 to 768 dimensions. Defaults and Float not checked |
| P81 | A collection is loaded from its creation, creating the same one twice succeeds, release stops reads until the next load, and `shards_num` 0 picks a default. | C, Co | held at 7dad1c5 in 2 runs | held in part: release stops reads, and a new collection is loaded |
| P82 | Creating an index on the vector field sets the metric; an index is always `Finished`, and its row counts mean what the page says. | Co | held at 7dad1c5 in 1 run | held at be6a994 (`callers`), but `pending_index_rows` was not checked |

## Security

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P83 | On a secured cluster every port serves only holders of a token or of the cluster's certificate. *Carved out (S): etcd's port between members does not limit handshakes.* | S, G | held at 7dad1c5 in 1 run | held at be6a994 (`security`): every gRPC method and every listening port, with no token, a wrong one, no certificate and another cluster's |
| P84 | A `read` token cannot write, and a `write` token cannot create, drop, index, release, compact or run operators' commands. | S | held at 7dad1c5 in 1 run | held at be6a994 (`security`) for every gRPC method, ten REST routes and five pages of the status port. **BROKEN** at 624ed7e (bug 80) |
| P85 | A node with no `--security` listens only on loopback unless told `--insecure`, and turns away foreign `Host` headers and other sites' pages. | S, Co | held at 7dad1c5 in 1 run | held at be6a994 (`security`) |
| P86 | A token or certificate can be changed by a rolling restart. | S | held at 7dad1c5 in 1 run | held at be6a994 (`security`), under writes. **BROKEN** at 624ed7e, where a renewed certificate lost its hosts (bug 83) |

## Operations and the program

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P87 | One binary builds with `go build ./cmd/tidewater`, with no cgo or flags, for arm64 too, and `tidewater version` prints the version and commit. | C, R | held at c40d27d in 1 run | `programs` builds a clean clone of the commit, for this machine and for arm64, and runs `version`. The arm64 binary is not run |
| P88 | `tidewater up` runs one process for each node, writes `cluster.json` once all are ready, restarts none, stops all on SIGINT or SIGTERM and resumes from its folder; a node's `argv` restarts it whether its `dir` is intact, old or empty. | C | held at 7dad1c5 in 27 runs | held in part: every run restarts nodes by their `argv`, with intact, old and empty folders |
| P89 | `GET status_url` gives `ready` (caught up and serving) and `leader_of`; `--zone` and `--zones` name failure domains, and replicas and copies go to different zones or a `zone_risk` is reported. | C, D | held at 7dad1c5 in 27 runs | held in part: every run relies on `ready` and `leader_of` |
| P90 | `tidewater reshard COLLECTION N` changes the shard count under load, and returns when it is done. *Carved out (R, D): "a fixed number of shards".* | C | **BROKEN** at 2bde2fa, by hand: the command is unknown | `tidewater reshard` was never built, and was left out of this round, so no profile or test covers it. The README says that the number of shards is fixed |
| P91 | The object store may be a folder or an `s3://` URL, with the same promises, and `check-store` tells whether its put-if-absent excludes. | C, D, G | held at 7dad1c5 in 1 run | held on SeaweedFS, in the `s3` runs, apart from P58. A store that does not exclude was not tried |
| P92 | During a drain nothing has fewer copies; it survives crashes, is refused if too few nodes would be left, and the drained node can then be stopped at no cost. | O, G | held at 2ded6f4 in 2 runs | held in part: 6 drains under load, after which a kill cost nothing. The number of copies was not checked |
| P93 | `force-recover` loses nothing without `--accept-data-loss`, prints what it would lose, keeps sealed writes and the deletes that gateways saw, and leaves working shards alone. *Carved out (G, O): a survivor with an old disk.* | O, G | held at 2ded6f4 in 1 run | held in part: 6 times without `--accept-data-loss`, under load |
| P94 | An export or a backup is the whole collection at one timestamp, later than every write acknowledged before it began, and appears only once it is whole. | O | held at 2ded6f4 in 1 run | held: 84 checks of exports, under faults; backups through P96 |
| P95 | An import is upserts in the file's order, and one that stops says which `--skip` resumes it. | O | held at 7dad1c5 in 1 run | held at be6a994 (`damage`): 40,000 rows with repeated keys, stopped by a bad row and resumed |
| P96 | A restore checks every file, refuses calls until it is done, holds every row that has a related delete which its backup did not know of, or one made under the name that it returns to, and refuses unless it can prove that it knows every delete. Restored, held and banned rows add up to the backup's count. It exits with 3 if it holds rows for other collections' deletes. A release writes a held row unless its key has changed since. | O, G | held at 7dad1c5 in 2 runs | held in part: 80 checks of restores under new names, under faults. Gaps were not tried. At be6a994 (`takedowns`) restores under the old name, a killed restore and two damaged backups held too |
| P97 | `tidewater status` exits with 1 while a node is degraded, a shard is stalled or a replica's node does not answer, and the alerts fire for the states that they name. | O, alerts.yml | held at 2ded6f4 in 1 run | held in part at be6a994 (`takedowns`): status exits with 0 when well, and with 1 while shards are stalled. `TestAlertsUseMetricsThatNodesExport` and `TestPrometheusAcceptsTheRules` check the alerts' form. **No test** checks that each alert fires |
| P98 | A message or file of another version is refused with an error that names both versions. | O, D | held at c40d27d in 1 run | `programs` gives an unknown version to a greeting to each role, an export, a backup, the catalog, a view and a file of rows. Logs and the record of takedowns are left to their packages' tests |
| P99 | Nodes join by themselves in any order, a new query node gets its share, and a machine can be replaced under its old address or a new one. | D | held at 7dad1c5 in 1 run | held in part at be6a994 (`damage`): a new query node got regions, and a stream node at a new address took a dead one's replicas. Every run replaces disks under their old addresses |

## Speed

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P100 | Under churn (2.4 inserts and 0.6 deletes a query) each level of query has a p99 of 80 ms and writes of 150 ms, at a recall of 0.95, with no result cache, in a steady state. | B, C | held at 2ded6f4 in 1 run | `loads` checks a small case: 200 queries a second on 100,000 rows for 30 s. That is too short to show a steady state, and with the folders in memory a sync costs nothing. [The measurements](../../docs/performance.md) are of larger cases |
| P101 | That holds for a few hundred million rows at 25,000 queries, 60,000 inserts and 15,000 deletes a second, on up to 1,000 small machines. *Carved out (R): 126 ms on 600 machines, never run on 1,000, missed under heavy compaction.* | B | **BROKEN** in the measurements on 600 machines, which are older than 624ed7e; not measured since | This check cannot judge it: it runs on a few cores of one machine, and the load needs about 180 cores and 150 GB. **No test** checks it. [The measurements](../../docs/performance.md) met it in one run of three on 177 cores, with light compaction. They missed it on 96 and 128 cores, and on 600 machines, where the strong p99 was 126 ms. The fixes since then cost about a tenth more processor time |
| P102 | A backfill does not spoil searches: a busy gateway paces large inserts, and smaller ones never wait. | D | held at 2ded6f4 in 1 run | `loads` adds a backfill to the load of P100, and holds searches and small writes to P100's limits, and the backfill to its pace. **BROKEN** at aa893e9 in two runs of three, on three cores (`loads` 521368 and 752975). That is [bug 176](../bugs/bug-176-searches-beside-a-backfill.md), and a run that holds does not show that it is gone |

## Added since ef1d3e8

| # | Promise | Source | Last result | Scope, and earlier results |
|---|---|---|---|---|
| P103 | Once a ban is acknowledged, no write of its key applies until every ban of that key is lifted. This survives any fault that a delete survives, and rests on no clock or SDK. | C15, Ba | held at 7dad1c5 in 2 runs | The `bans` profiles race bans against gRPC, REST and pymilvus, and try every banned key again after all nodes are killed. Bans by filter and `deletes_are_bans` are left to `test/operations` and `test_bans.py` |
| P104 | A ban is a takedown: no read that P40 binds returns its row, and a lift does not bring the row back. A ban needs no object store. | C15, Ba | held at 7dad1c5 in 12 runs | Each ban is also judged as a delete, by every rule above |
| P105 | A write with a banned key is refused whole, with code 1100 and the keys. Its outcome is unknown if the ban overtook it, or if it may be a retry. | Ba | held at 7dad1c5 in 2 runs | Checked over gRPC and REST. P5 judges the refused call's other rows. That the error names every banned key is not checked |
| P106 | A key can be written again once all its bans are lifted. A delayed or repeated lift spares a later ban. | Ba | held at 7dad1c5 in 2 runs | The second sentence is judged as P103 |
| P107 | A lookup or a listing shows the bans in force, and the ledger keeps each one's time, caller and reason for ever. Lifting needs an admin token. | Ba, S | held at 7dad1c5 in 2 runs | Only the IDs that `bans/get` returns are checked |
| P108 | Bans outlive a drop and bind the next collection of that name. Backups, `bans copy` and `bans sync` carry them, and imports and restores leave out banned rows and count them. | C15, Ba, Br | held at 7dad1c5 in 3 runs | `owners` writes banned keys after drops, renames and truncates, and `imports` bans keys before a bulk import. `bans-operations` restores under another name, which is judged as P43 and P96. The rest is left to `test/operations` |
| P109 | `force-recover` keeps every ban, or with `--accept-data-loss` every one that was sealed or that a running gateway saw. A replica that cannot read its bans takes no rows. | Ba | not checked | `bans-operations` runs the command without that flag, which is judged as P103. The rest is left to `test/operations` and the shard's tests |
| P110 | A write with `if_unchanged_since` changes a key only if it has been neither written nor deleted since that snapshot. A resent one never undoes a later write. | Cs | held at 7dad1c5 in 2 runs | The `bans` profiles race upserts and deletes of one key over gRPC, with snapshots as old as the run. Resent calls are not checked |
| P111 | A conditional write that fails lists the keys that changed, and its outcome says exactly what was applied. A snapshot from an earlier collection or the future fails every key. | Cs | not checked | P5 judges those that are refused. The outcome `partial` is left to `test/operations` |
| P112 | Rows with equal scores come in the order of their keys, and rows with the same vector have the same score. *Carved out (Co): scores that are equal only by rounding.* | Co | held at 7dad1c5 in 10 runs | Every search is judged, and `twins` has many copies. That a cut keeps the lowest keys is not checked |
| P113 | With `page_retain_order`, `offset` pages never overlap while the rows do not change. | Co | not checked | Left to `internal/api/milvus/pages_test.go` |
| P114 | A restore exits with 3 only if it leaves out rows for another collection's deletes or bans. `--list-held` lists every held row, and a release skips a key that is banned or has changed since. | Br | held at 7dad1c5 in 2 runs | No restore by the operator or a keeper may exit with 3. `takedowns` judges a listing and a release as P96 |
| P115 | P41, P42 and P44 hold for a call as late as the horizon, which is seven days of running time unless it is set. A write whose send time is older is refused, and a clock that jumps forward expires nothing. | C11, G, O | not checked | No run lasts for a horizon. Left to `test_horizon.py` |
| P116 | Under steady churn, memory, disks, the store and etcd level off. Only bans and the audit log may grow. *Carved out (G): a summary of each dropped collection.* | C17, G | not checked | Left to `test/soak` |
| P117 | A retry ID works with auto IDs, on any delete and in the Java SDK. No retry by the Java SDK or an unknown one, and no exact repeat by a plain gRPC client, undoes a later write. *Carved out (Re): the cases that "cannot be told apart".* | C11, Re | not checked | Left to `test/sdk` and `test_retry_ids.py` |
| P118 | A delete is refused, and removes nothing, if a row matches only through a dynamic field or JSON path that no row has. | Co | not checked | Left to `test_misspelt_fields.py` |
| P119 | Data and backups of every earlier release open whole. Later upgrades go one node at a time and can be undone until the version is raised, and a node that is too old exits and says so. | U, Br | not checked | Left to `test/operations` |
| P120 | An import verifies the whole file before it writes a row, and refuses a `--skip` if earlier rows have changed. | O | not checked | Left to `test/operations` and `test_imports.py` |
| P121 | A partial update never brings back a deleted row, and two edits of different fields both take effect. | C16 | held at 7dad1c5 in 10 runs | The `edits` and `shops` profiles race seven editors and a takedown on the same rows, through pymilvus and REST. They judge every later get, and the keys that each reply lists |
| P122 | `tidewater audit COLLECTION KEY` tells who took a key down and why, when it was hidden, and when its bytes were erased. | C | held at 7dad1c5 in 3 runs | The `audit` profiles look up deletes, bans, truncates and dropped partitions, through aliases too, and compare actions, reasons, callers and times. Erasure is left to `test/operations` |
| P123 | When compaction falls behind, inserts are slowed and then refused whole. Deletes never are, small inserts use the limit before large ones, and erasure keeps its deadline. | docs/operate/compaction.md | not checked | No profile reaches the limit. Left to the simulator and the planner's tests |
| P124 | An acknowledged append takes effect once, however often it is resent. A resent or late edit does not undo a later one. | docs/guide/partial-updates.md | held at 7dad1c5 in 6 runs | pymilvus's edits have their replies lost, are held up, or are repeated with a retry ID. The second sentence is judged as P121, and `ARRAY_REMOVE` as P143 |
| P125 | With a `write_condition`, a row is written only if its version is greater than the stored one, or no less with `gte`. `on_missing: insert` skips a key that is banned or was deleted within the horizon. | docs/guide/partial-updates.md | held at 7dad1c5 in 9 runs | Two editors send versions out of order, with `gt`. `owners` judges `gte`, `skip` and `insert`. `error` is not checked |
| P126 | A switch of an alias is atomic, and once it is acknowledged no gateway reads or writes the old collection under that name. | docs/guide/aliases.md | held at 7dad1c5 in 4 runs | In `shops` each row names its collection, and every gateway is read just after each switch. A rename is not checked |
| P127 | While takedowns are forwarded, a delete or ban is acknowledged only when both collections have it. So a change of model by the guide's steps brings back no row, and loses none. | docs/guide/aliases.md | held at 7dad1c5 in 4 runs | `shops` follows those steps again and again, while two threads take rows down through the alias. Some rows are rewritten just before the switch, and deleted by filter while their copies are under way. It uses pymilvus 3.0.5, since earlier ones leave out the `write_condition` |
| P128 | Bans follow a name through a switch or a rename, retries are checked against the name's last four holders, and a restore of an earlier holder holds the rows deleted in a later one. | docs/guide/aliases.md | not checked | Forwarded bans are judged as P127, and a renamed collection's as P108 |
| P129 | A database is a namespace for collections and aliases. Only an empty one can be dropped, and its bans remain. | docs/guide/databases.md | held at 7dad1c5 in 3 runs | `owners` sees that a collection of the same name in `default` stays empty. No database is dropped |
| P130 | A truncate is a takedown of each row. Once it is acknowledged no read shows one, no retry brings one back, and a restore holds them all. | docs/guide/databases.md | held at 7dad1c5 in 5 runs | `shops` judges the reads, but no retry or restore |
| P131 | Dropping a partition is a takedown of its rows, and of no others. An insert that races it is refused or deleted with the rest, and a new partition of that name starts empty. | docs/guide/partitions.md | held at 7dad1c5 in 5 runs | `shops` drops sealed and unsealed rows while more arrive, and uses the name again. Restores are not checked |
| P132 | A key is unique in its collection, whatever its partition. A read that names partitions sees only those, at the same recall. | docs/guide/partitions.md | held at 7dad1c5 in 3 runs | `owners` moves rows between three partitions, and names some in half of its reads. Those are exact, so recall is not checked |
| P133 | No read at any level has a row once it has expired, and a partial update does not find it. It is deleted within about 5 s. *Carved out: each gateway goes by its own clock.* | docs/guide/expiry.md | held at 7dad1c5 in 2 runs | `shops` reads and edits rows from 10 ms after their `ttl_field`. `collection.ttl.seconds` is P148. The time of the later delete is not checked |
| P134 | No search iterator, page, search by ID, grouped or ordered read, or facet shows or counts a row after its takedown. A search by such a row's ID is refused. *Carved out: iterators that fetch pages ahead.* | docs/guide/pages.md | held at 7dad1c5 in 10 runs | Each kind is judged after deletes, bans, truncates, dropped partitions and expiry, which also fall between pages. Only through pymilvus |
| P135 | A search iterator repeats no row. Nor do pages with `page_retain_order` that one gateway serves, even if rows change between them. | docs/guide/pages.md | held at 7dad1c5 in 6 runs | Rows are edited and taken down between the pages. That an iterator skips no row is P145 |
| P136 | Searches by ID, strictly grouped searches, ordered reads and facets have every row that their level is owed, once each and in the order asked for. | docs/guide/pages.md | held at 7dad1c5 in 10 runs | With filters that 32 rows pass. Of the aggregates, only `count(*)` and `sum`; the others are P144 |
| P137 | Stateless gateways keep every promise, and no call fails when a cluster changes to them. *Carved out: Eventually reads fail while every stream node is down.* | docs/operate/gateways.md | held at 7dad1c5 in 3 runs | The `stateless-` profiles judge the first clause by all the other rules. The change is not checked |
| P138 | A checkpoint replaces deltas without losing, doubling or bringing back a row, and erasure keeps its deadline. | docs/design/handoff-and-compaction.md | held at 2ded6f4 in 1 run | Judged as P39 and P51, in the runs that make checkpoints |
| P139 | A query node that restarts from its own disk gives right answers, even if its images are old, torn or damaged. | docs/design/handoff-and-compaction.md | held at 7dad1c5 in 1 run | `query-disks`, by all the other rules. Power cuts are left to the fault scenario `query-power-cuts` |
| P140 | An idle collection keeps every promise, and any call wakes it. *Carved out: if its leader has just died, even a bounded query waits for an election.* | docs/design/idle-collections.md | held at 7dad1c5 in 1 run | `idle` has collections quiesce after 2 s, and judges their answers, but not the time to wake |
| P141 | Keyword, sparse, binary and hybrid searches, searches of a second vector, and text matches find every row that their level is owed, and none after its takedown. | docs/guide/hybrid-search.md | held at 7dad1c5 in 3 runs | The `hybrid` profiles. Takedowns are judged as P134, and scores as P146 |
| P142 | All the searches of a hybrid search read one snapshot. | docs/guide/hybrid-search.md | held at 7dad1c5 in 3 runs | While titles and prices are edited together, one call looks for a price in both |
| P143 | An edit keeps the fields that it does not name, and the row's partition. A delete or ban by a text match takes just the rows that match. A rename keeps every row, and an added field gives old rows its default. | docs/guide/partial-updates.md, hybrid-search.md, aliases.md, schemas.md | held at 7dad1c5 in 3 runs | `owners` compares whole rows with a model, after every kind of write. Its writes do not race each other |
| P144 | A query orders all the rows that pass its filter, with nulls first when descending and ties by key. Groups come in the order of their best rows. Facets are exact, and pass over nulls. | docs/guide/pages.md | held at 7dad1c5 in 3 runs | `owners`, on up to 600 rows. The grouped searches are exact and strict |
| P145 | An exact search iterator returns the snapshot of its first page, in order, less the rows deleted since. | docs/guide/pages.md | held at 7dad1c5 in 3 runs | `owners` upserts, edits and deletes after the first page |
| P146 | Below 100,000 rows, BM25's statistics are exactly those of the search's snapshot, whatever its filter. Sparse scores are exact. Rankers fuse as the guide says, after deleted rows are taken out. | docs/guide/hybrid-search.md | held at 7dad1c5 in 3 runs | `owners` compares BM25, sparse, reciprocal-rank and weighted scores to within 0.01%. Decay, `norm_score`, stemming and larger collections are not checked |
| P147 | A bulk import's rows appear at once, the last row of a key wins, and faults do not fail it. Earlier bans apply, as do deletes and bans during the job, but not earlier deletes. Inserts and reads are refused meanwhile. | docs/guide/bulk-import.md | held at 7dad1c5 in 4 runs | `imports` and `owners`, with 1,952 rows in a job. The takedowns are judged as P40 and P104 |
| P148 | With `collection.ttl.seconds`, a row lives for that long after its last upsert or edit, and no longer. An expired key can be written anew. | docs/guide/expiry.md | held at 7dad1c5 in 3 runs | `owners` renews and relists 400 keys with a TTL of 4 s, beside their purge. A change of the TTL is not checked |
| P149 | A cluster with text nodes keeps every promise, whatever happens to them. | docs/guide/hybrid-search.md | held at 7dad1c5 in 1 run | The `text-` profiles, by all the other rules |
| P150 | A power cut loses nothing that was acknowledged, and service resumes unaided. | docs/guarantees.md, docs/deployment.md | held at 7dad1c5 in 3 runs | The `power` profiles stop the file systems of one node, of a role, or of all the nodes and the store. No sector is torn |
| P151 | A retry of a write that has a retry ID and names its keys succeeds, if nothing has changed them since the call was made. | Re | **BROKEN** at 7dad1c5 in `power-owners` 827233; held in 2 other runs | `owners`, whose collections have no other writer |
