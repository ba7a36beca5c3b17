# The fault suite and its checker

The promises are in [docs/guarantees.md](../../docs/guarantees.md). The checker (`internal/lab/checker`) and the first
scenarios were written from them alone, by someone who had not read the database's logic. That came later, to find
the causes of failures. The machine had 32 cores and was shared; its load average was between 30 and 230.

## How the checker decides

A general linearizability search is exponential, and cannot judge a bounded read or a top-k. We use two facts
instead. Every insert stores a version of its own, and a row's vector is a function of its key and version, so a
reply names the write that it shows, if only by its score. And the promises are all of one form: a read *owes*
certain writes.

So for each key in a reply, and each that it left out, the checker asks whether some write explains what was shown,
and is not surely earlier than a write that the read owed. "Surely earlier" means acknowledged, or seen by any read,
before the other was sent; or a lower timestamp than that of a single-key write. A count must lie between the keys
that must be live and those that may be. An exact search must hold every row that must be live and is nearer than its
last. Separately, each snapshot timestamp is compared with those that its level owes, which catches an early answer
whichever rows it was about.

A write with an unknown outcome may apply at any later time, so one such delete excuses its key's absence for ever.
That is why most writes go to keys never used before.

## Every run

| Commit | What ran | Faults | Result |
|---|---|---|---|
| before 29a1071 | The quick scenarios | 46 | Passed |
| 29a1071 | Every scenario | 398 | Passed |
| 7c1ec9d | New storms, long faults and rare seals | 355 | `random-unsealed` **failed**: a wrong test (1) |
| 511736b | That scenario and one other, same seed | 45 | Passed |
| 511736b | The quick scenarios on two cores | 48 | Passed, in 5 min 49 s |
| 7247d2a | Four scenarios, with the race detector | 209 | Three **failed**: a data race (A) |
| 48760b5 | The storms with the race detector, same seed | 256 | Two **failed**: no reads after healing (B) |
| before 7a4db2d | Four scenarios with TLS | 30 | One **failed** to start (2) |
| af3ebe4 | The storms again, to collect stacks | 225 | One **failed** (B) |
| f3e0fb7 | The storms again, same seed | 290 | Passed |
| e11ed7a | Every scenario, with TLS; stopped early | | At least nine **failed**: missing rows (C) |
| just after, with shares off | Three of those, same seed | 208 | Passed |
| b3fd9f4 | Every scenario, with TLS, same seed | 786 | 43 of 44 passed; `random-1` **failed** to restart a node (2) |
| 4815ff1 | `random-1`, same seed | 32 | Passed |
| db6b583 to bf10836 | Trials of the closing check's additions: six scenarios with TLS, the quick ones on two cores | 90 | Passed |
| 80ac686 | The first closing check: every scenario, with TLS | 818 | 43 of 46 passed; three **failed** with a paused node dead (6) |
| 80ac686 | Those three, same seed | 113 | Passed |
| 1d2d34e | A trial of six new scenarios, with TLS | 58 | `gateway-readiness` **failed**: a stalled gateway said that it was ready (D) |
| 35ebda1 | That one, same seed | 8 | Passed |
| 35ebda1 | The second closing check: every scenario, with TLS | 871 | All 52 passed |
| c25bf73 to e87b82f | [After revocation and detours](#after-revocation-and-detours) | 1,215 | Passed |
| 0d47658 | [The third closing check](#the-third-closing-check): every scenario, with TLS | 914 | All 58 passed |
| 0d47658 | `hand-over-heir` five times more, after [a near miss](#the-third-closing-check) | 50 | Passed |
| eaf4d8c | Every scenario, two at a time on each of ten machines | | 77 of 80 passed; [three **failed**](#the-fourth-closing-check) |
| 83b3017 | [The fourth closing check](#the-fourth-closing-check): every scenario, with TLS | 1,154 | 79 of 80 passed; `back-pressure` **failed** |

The first closing check made 1,706,522 calls with seed 10787508756220509828, and no reply broke a promise. With it
10,000 simulator seeds passed, from 1074409573, and the 27 bugs then planted in real processes were all caught.
The second made 2,253,195 with seed 7685216308392493003, and 10,000 seeds passed, from 2209661926.

A storm's faults are brief and many, about 90 to a scenario, so the counts are not alike.

The first full run broke nothing, so we looked at what it spared. Its faults were shorter than the cluster's patience
with a node, never landed on a recovery, and hit writes that were sealed within 150 ms. The storms that we added then
found A and B. C was a later change, and failed the old scenarios too.

## After revocation and detours

Somebody who had written none of the code checked c25bf73, on 13 cores at a load average of 60 to 78. Each ran once, and passed.

| What ran | Seed | Faults | Calls |
|---|---|--:|--:|
| 22 scenarios | 9099879612936447286 | 481 | 947,169 |
| The other 31 | 9239475286937045646 | 416 | 1,149,904 |
| Five new ones | 913111991830912899 | 30 | 114,829 |
| Eight, with the throttle forced on | 13109411379522610819 | 58 | 190,276 |
| Eight, with TLS and one processor a node, at 1ea10bf | 4528528064496970577 | 151 | 254,518 |
| Eight more, at e87b82f | 4790967963748143083 | 79 | 362,841 |
| The simulator | 3,000, from 810577970 | 104,610 | 1.9 million writes and 2.0 million answers |

A detour or a revocation is over in a fraction of a second, so a second fault seldom met one by chance. The new
scenarios aim at that. Losing the relay in use, in any of seven ways, stalled nothing for over 0.24 s. Four of the five were
each shown a planted bug, and caught it; `flickering-paths` has none. With the throttle forced on, 3 million rows were also
loaded and searched beside `tidewater check` while eight nodes were killed in turn, three of them losing their disks. No answer was wrong.

**On a starved machine.** Two scenarios had failed at a load average of 250 (seed 9896205124716061408), and passed when
run again. Their histories hold no wrong answer. From the first seconds the median insert took 80 to 270 ms instead of 10, and
query nodes took up to 20 s over a view. So the backlog grew, and with it the cost of a count, until bounded counts took over a
second in `long-pauses-at-steps`. All of it was gone within ten seconds of most other clusters' ending. In `regions-reshape` so few
views were published that only 4 regions merged, of the 10 that it wants. Promise 9 assumes processors to spare, but to see whether
a change was to blame we ran both scenarios, with that seed, beside busy loops on six cores:

| Busy loops | 61fcf09, before the changes | c25bf73 |
|--:|---|---|
| 28 | Both passed; 41 merges | 36 merges; `long-pauses-at-steps` **failed**: two bounded reads took 1.1 and 1.2 s |
| 70 | 11 merges; `long-pauses-at-steps` **failed**: 53 violations | 16 merges; it **failed**: 497 violations |

Only promise 9 broke, and the old code slows in the same way. One run each cannot say whether the new code bears starvation
worse. In its last run one gateway, whose inserts took up to 1.5 s, refused reads for about 6 s as their view was no longer
served; it seems to have fallen behind in taking up views. That is not fixed.

## The third closing check

Another reader went through the changes from c25bf73 to 0d47658, and found nothing to fix. The reused buffers were the
likeliest to lose data: a region copies all that it keeps of a streamed block, and a reply is copied to its connection before its memory is reused.
These then ran, once each, on 32 cores at a load average of 30 to 134. No reply broke a promise, and nothing failed.

| What ran | Seed | Faults | Calls |
|---|---|--:|--:|
| The 23 longest scenarios, with TLS and tokens, six clusters at a time | 4942823416702610990 | 565 | 1,496,937 |
| The other 35, likewise | 6832838073695898290 | 349 | 804,963 |
| The simulator | 10,000, from 1094417155 | 345,492 | 6.2 million writes and 6.7 million answers |

All 232,809 searches for a just-written row found it. In the simulator the slowest calls with one fault took 0.95 s (strong),
0.024 s (bounded), 1.13 s (insert) and 1.21 s (delete).

**Does the valve refuse calls because of a fault?** An election holds up half a second of strong queries and then lets them all go, which
might look like overload. No scenario has the load to show that. So the benchmark ran for 65 s, from 300,000 rows, with `tidewater check` beside it.
Ten seconds apart, and for 3 s each, a leader was paused, a leader killed, a query node paused, another killed, and a leader paused.

| Queries/s offered | Cores, and how many busy | The checker's seed | Its calls: succeeded, refused | Longest gap, s: strong, bounded, insert, delete | The benchmark's calls refused |
|--:|---|---|---|---|---|
| 7,000 | 8, 5.9 | 18235451029314504574 | 43,210, 0 | 0.53, 0.08, 0.57, 0.58 | None |
| 8,500 | 8, 6.5 | 16198853790823223984 | 42,483, 0 | 0.50, 0.07, 0.53, 0.58 | None |
| 14,000 | 4, 3.8 | 17927622191884261532 | 19,735, 11,719 | 1.56, 1.56, 1.51, 0.67 | 63% of queries, 54% of inserts, no delete |

Neither program saw a wrong answer or a lost row. Three elections in a minute put the p99 of strong queries and writes over
its limit in all three. The last row is outside promise 9's times, which assume processors to spare. Two earlier tries of the first and
last rows showed nothing either way, since our script struck before the load began, and then after it had ended.

**A near miss.** In `hand-over-heir` (seed 4942823416702610990), killing the heir stopped strong queries and inserts for 1.45 s. It came 42 s into the
suite, with six clusters running and the load average rising from 70 to 90. The scenario passed, so the nodes' logs were not kept. Five more runs, side by side
and with fresh seeds, gave 0.39 to 0.48 s for strong queries and 0.44 to 0.56 for inserts. Whether it was a second election or a
starved machine we do not know. Keeping the logs of a scenario that comes close to a limit would have told us.

## The fourth closing check

Somebody who had written none of the code listed the promises again, and read the changes since 5685f9e that no reviewer had seen.

| Change | What could have gone wrong | Finding |
|---|---|---|
| An insert may race a delete across an election (755af0b) | A request undoes a takedown that was sent after it | **It could.** The delete might have been acknowledged by the previous leader, any time before. [Fixed](../reviews/review-of-retries-and-limits.md#writes-that-were-refused-wrongly) in 0dd0333, and what remains is [listed](../../docs/guide/retries.md#what-cannot-be-told-apart) |
| Vectors point into the log's entries (d904944) | A buffer is reused | No. A leader copies each entry that it proposes, each frame has a body of its own, and attributes were already shared in this way |
| A node calls itself without a socket (a3ff06a) | Shared bodies, or a deadlock | No. Bodies are copied both ways, and the handlers and callbacks that now run on the sender's goroutine only put work in a bounded queue |
| Byte codes rule out growing rows (2f0f71e) | A nearest row is dropped | No. The bound allows half a step in each dimension, and lengths that float32 cannot square turn it off. Exact mode does not use it |
| Slow gateways lose their leases sooner (560ce5f, 0767c81) | A delete is acknowledged too soon | No. They change when a revocation is proposed, and not how long the leader then waits |
| A search falls back to the last view (268690b) | A stale answer, or a failure | No. It takes the existing path to an older view, and only on a search's first attempt |
| The query node's model test accepts `Complete` (6e72425) | The test is weaker | A region reported as searched whole is held to all its rows, which is stricter. The test would not notice a node that searched whole regions needlessly, which costs only time |

The same reader checked two changes to the suite. One (9a5ffd1) only adds checks. The other (a2c1924) runs the scenarios that judge a p99 alone. Their limits,
timing and load are the same, though they no longer bear a neighbour's load, which the promise never covered.

**An earlier run,** at eaf4d8c, had two scenarios at a time on each of ten virtual machines of eight cores, and passed 77 of 80. `one-of-each` could not start, because an
address was already in use; 8a998a7 addresses that. `slow-leader` and `slow-leader-in-part` missed the p99 of 80 ms, at 80.9 and 83, which
[has its own account](../log/slow-nodes.md#two-failures-beside-another-cluster).

**The closing run,** at 83b3017, had one scenario at a time on each of twelve such machines, and took seven minutes. [The guarantees](closing-checks.md#the-closing-check) have the counts.
The seeds were 10684489018733173541, 14951465526426293060, 15917209966272631781, 388966359105398995, 7366225268853899205, 4250264019908744036,
5429158681717833327, 6129299258582701244, 7546815342837132550, 2927198637930377894, 2214094612497513001 and 17386294465705991823.

### A slow store stopped every read

In `back-pressure` (seed 6129299258582701244), every call to the object store took 1 s on every node. From 4.0 s into that fault, reads of every kind stopped at both gateways, while writes went on.
They resumed 4 s later, at the moment when both gateways logged that a round of reading the store had timed out, and began another.

The times fit this cause, though the logs do not name the views. A view that was being published as the fault began took 1 s to write. Query nodes hear of a view from the meta nodes, and stop
serving the one before it 3 s later. Gateways read views from the store, in several calls one after another, and give up a round after 5 s. So they were left with only a view that nobody served.

Earlier runs of this fault stalled nothing for over 0.3 s. It takes a view that is published just then, and query nodes that hear of it from the coordinator itself. A fault of the store on one gateway alone is held for
3.5 s, which is hardly longer than the old view is served.

A gateway that has heard of a newer view for a second, and still lacks it, now asks the query nodes to keep the views that it has, for up to 5 minutes, as it does for a long read.
A longer grace on query nodes would have cost memory all the time, and only moved the limit. A new test fails one gateway's reads of the store while a view is published. It fails without the change and passes with it.
`back-pressure` and `store-faults` then passed once with the failed seed, which says little, since the failure depends on timing.

## The fourth closing check, repeated

After the fix for the slow store, all 80 scenarios ran once more at 46e79b4, with TLS and tokens, one at a time on each of twelve 8-core virtual machines. All passed, through 1,160 faults and 3,256,041 calls.
The machines' seeds were 14566994861087512727, 4771452961818035460, 2059353180314441540, 5190447526442493914, 2609078575614240351, 11319667027126042941, 10117514955349941634, 1481492614639447725, 2035321592785027745, 7344551581432448817, 4623927388097563416, 2491002495037484224.

## The fifth closing check

Somebody who had written none of the code listed the promises again, above all those added since 407823f, and read the changes that only their authors had seen.

### What the reading found

| Change | What could have gone wrong | Finding |
|---|---|---|
| Paced writeback (770d523) | An error is lost, or a harmless one is taken for a failure | **The second.** gVisor's source shows that it accepts a request to start writing, and answers ENOSYS to one that only waits. The code excused a refusal of its first call alone. We imitated that answer with a seccomp filter: real processes then failed every seal of a load of 60,000 rows, and after 75d0e16 they passed. The old test had used a pipe, which refuses the first call. We did not run gVisor itself |
| Large batches of moves (9aac4e7, e4a903f) | The model of growth became less strict | **It had.** Its limits were the same, but its batches took longer than their call's timeout and still succeeded, and a large cluster could read the store unnoticed. In the planner a batch that timed out was planned again with new regions. With zones, a batch could also outrun the check on low memory. 85857ba fixed those. [Lending](../../internal/role/query/sealed/borrow.go) then replaced the batches, and the model is as it was before them |
| An index's estimated rows (6e8687e) | The documented bounds do not hold | They hold, but nothing tested them. A test on real processes now does |
| Queue waits and the limiter's floor (1dcc3db) | A node is shunned for good | No, since a report fades. The feedback has since been removed |
| Hedging stalled reads (56fdcd9, 6c30819) | A gateway that is behind multiplies its own load | Each call is hedged once at most. We did not test this at saturation |
| Zones (da385ac) | Repairs after several faults leave copies in one zone | Not in the new `zone-storm` and `zone-random`. Earlier zone scenarios had one fault at a time |
| Derived routing tables and the planner's caches (7388aea to 2171448) | State outlives its view, coordinator or metric | We found none, by reading alone. Entries match by file, a new metric builds a new table, shares are keyed by number and stamp, and a view with an ownerless region is still refused. No scenario has enough regions for a table with levels |
| An early answer is kept across views (c24c030) | A strong search misses a write | No. It takes the existing path to an older view, and the mask is checked afterwards |
| Lending encoded rows (a4a371e) | A new owner's rows or scores are wrong | Not in a run of the benchmark with 4M rows at 1,500 queries a second, in which one zone's two query nodes were killed for 55 s. No answer was wrong, and recall was 0.966. Its only missed condition was that it could not measure the killed processes |

`tidewater version` was missing, and was added.

### The first run

Every scenario ran once with TLS and tokens: 63 at e4a903f, and 27 at be8ee97. Fifteen of those 27 ran on four reserved cores of a busy machine, and the rest each had an 8-core virtual machine to itself.
88 of 90 passed, and no reply was wrong. `slow-query-node` passed. It had failed twice that day on a machine whose log syncs were slow, and one pass elsewhere does not prove that to be the cause.
Three API fuzzers ran for five minutes at be8ee97 (seeds 377657353, 829789951 and 667460454), and one at c2eeed0 (686697559). One of the four failed.

**`cut-from-peers`** (e4a903f, seed 4927086567725085391) stopped strong queries and writes for 3.8 s. The logs show two shards with four voters, between promoting a replica and removing the one that was cut off.
Every node said that it was ready, so the scenario killed one, and two of four were no majority. e575fdf had fixed exactly that a few minutes after our build. We ran the scenario six times at c2eeed0, a number chosen beforehand, and all passed.

**`failover-after-bulk-delete`** (be8ee97, seed 13861561553061074243) had a bounded count wait 1.17 s while a leader was down. The failover was not the cause: counts had been taking up to 3.9 s since the
deletes began, five seconds earlier. A count sends every unsealed key to every query node, and here there were up to three million. Earlier runs presumably passed because that backlog was nearly sealed by the time of the first kill.
We measured the longest count in the first ten seconds, once for each build, with the failed seed:

| Build | Longest count |
|---|--:|
| 5685f9e | 1.9 s |
| c2eeed0 | 2.0 s |
| The gateway lists the keys without removing repeats, and the query nodes ignore those | 3.5 s |
| The gateway fetches the sealed rows' keys, when those are far fewer (27272ff) | 0.2 s |

Our first guess, the gateway's map of keys, was wrong, and we dropped that change. Stacks showed the counts queued for the query nodes' slot for slow reads. **The fix applies only below 16,384 sealed rows.**
In a larger collection a count still takes time in proportion to the unsealed keys, which [the guarantees](../../docs/guarantees.md#what-is-not-promised) now say.

**The fuzzer** with seed 667460454 asked for a collection's statistics while it was being dropped, and was told "unavailable" where it should have been "not found". Searches and queries already looked the collection up again
in that case. Statistics and index descriptions now do too (e94b9cc).

### The run after the fixes

At 27272ff all 90 scenarios ran once more, with TLS and tokens and a fresh seed each, one at a time on each of seven 8-core virtual machines. All passed, through 1,352 faults and 4,113,686 calls.
The fuzzer's failed seed passed too. Fresh seeds for the fuzzer and the simulator then found two more failures.

**The fuzzer** passed three rounds of two minutes, and failed the fourth (seed 440048440). An insert that raced a drop was refused as "unavailable", as the statistics had been. We had fixed the reads and overlooked the writes.
19a3e44 fixes those. On it, `catalog-changes`, `backups`, `every-workload` and `sdk-retries-without-reads` passed, and so did four fuzzers of 90 s (seeds 608134820, 329887203, 126025271 and 842658021).

**The simulator's `TestZones` fails with seeds 1406832674 and 1406832696, and that is not fixed.** The rest of a run with `-seed 1406832473 -seeds 1000` passed. In both, a zone is partitioned for under 90 ms. Just after it heals,
the leader in that zone revokes the leases of the other zones' gateways, and a bounded query through one of them waits 226 or 252 ms. The simulator allows 100 ms; promise 9 is documented as a second. No answer is wrong.
From the code, the cause is that a leader takes any one gateway that keeps up as proof that it is well itself, and the gateway in its own zone does keep up. Requiring most gateways, or one in another zone, should end that.
But deletes would then wait out a whole lease more often, and there was no time to measure that and repeat this check. The test is unchanged.

## Bugs in the system

**A. A hedge read a request that the search was changing.** Once the sealed side had answered, a search reused its
request for the growing side. A hedge that had lost could still be encoding it, and so read a torn slice. No reply
was ever wrong; the race detector found it within seconds of a storm. Fixed in 48760b5, and `make faults SUITE=race`
keeps looking.

**B. A gateway that fell behind could not catch up.** With the race detector slowing everything, gateways took writes
but answered almost no read for a minute after the faults had healed. Our first guess was a merely overloaded machine,
and our second a leak at the gate that admits searches. (There was such a leak, in a window of nanoseconds.) The stacks
showed 160 searches waiting while the backlog was filed under a new view's cells. Each view did that from the rows'
original tags, so a row whose region had been rewritten was routed again for every view, and searches that raced each
did it for themselves. The longer the backlog, the dearer each view. Retags now outlive a view (f3e0fb7). With the
same seed the longest gap in bounded queries fell from 126 s to 16 s, one run each, at load averages near 190 and 170.
It is still true that the first search of a view waits for the whole backlog to be filed.

**C. A region that moved lost its newest rows.** To spare the object store, f45c157 sent each query node only its own
regions of a view. But a query node takes a region that the published view does not list to be a compaction's output,
and gives it only the deltas' deletes. A region loaded for a move now looked the same. One of its two copies then
lacked every row added since its base, and strong reads missed acknowledged rows. Worse, a delete by filter that asked
that copy found nothing, was acknowledged, and left the row on sale.

The change had been in the tree for about ten minutes. We found it by reading the five commits since the last clean run,
and confirmed it by turning shares off. A share now names every region (b3fd9f4). That commit's message says that
compactions made the loss permanent and brought rows back, which was a guess. The nine histories do not bear it out:
no row is missing after the final restart, and every row that came back had been deleted by filter. It could have
happened, though, since a compaction may borrow its rows from a query node. The coordinator had noticed the bug, as it
compares a compaction's count with a query node's, but only logged a warning.

**D. A stalled gateway said that it was ready.** Two seconds after it was split from a leader, its bounded reads had
stopped and its status had not changed. That happened in the first of three rounds only (seed 11157664930768968941). So
that creating a collection does not make every gateway unready at once, one under ten seconds old was excused, even if
it had already been readable. The excuse now ends when its snapshot goes stale (35ebda1).

A leader that gateways could not reach, but its peers could, kept leading. It now [hands over](../log/hidden-leader.md).

**Not fixed.** At a load average near 100, two of about 400 faults that did not touch the log
came with a gap of half a second that looks like an election. Their logs were not kept, since they passed.
When every query node was killed for 7 s, reads stopped for 11.1 s in one run and 8.0 s in another. No promise covers that.

**A slow restart.** Strong queries took up to 2.1 s to resume after every node was restarted, at 1d2d34e and 35ebda1,
against 0.46 s at 80ac686. Timing each role showed the query nodes turning ready just as a coordinator was elected. They
had begun to get their views from the meta nodes, and on finding none listed yet they slept until the next poll or Prepare.
They now ask as soon as they hear of one. Over eight restarts each, on a busy machine, 1.18 to 1.37 s became 0.19 to 0.37.

## Bugs in the tests

1. A fault waited for a compaction in a collection that had no reason to start one. 511736b dropped such faults from
   two scenarios. The reviewer judged that less strict, and 1465dde brought them back by asking for compactions.
2. A port looks free until its node starts, and one was taken meanwhile. Giving each port out once in a process
   was not enough: another process then took the port of a node that was down. Clusters now claim blocks (b65c780).
3. Until 324a504 the suite told the checker that a lost majority began when it ended, so the first runs above
   **checked no acknowledgement against promise 5**. A [planted bug](planted-bugs.md) showed that, and four more holes.
4. Probes hung up after 4 s and a gateway gives its verdict after 5, so at first hardly any refusal was checked.
5. A probe in flight as one fault ended could be cut off by the next, and count against the first. The next fault now
   waits for it (4104074).
6. The suite was started in the background of a shell that then exited, and the three nodes paused at that moment died.
   We first suspected another program's stray kill. But the times matched, and a paused `sleep` started in the same
   way dies of SIGHUP. The launcher throws away a node's exit status, which would have said so at once.
7. The closing check found that the record held no range search, no REST call and no delete whose filter names no
   key; that no scenario drained a node, or showed that regions merge; that inserts were excused while the store was
   away; and that a compaction which lost count failed nothing. All are now checked (db6b583, bf10836).

## After the fixes that follow 9c5d3a5

Every scenario but `slow-replica` ran once with seed 10563195909819868366, in two parts. Each part had cores of its own, but other work kept the machine's other cores and its disk busy. No reply was wrong.

| Commit | Scenarios | Failed |
|---|---|---|
| 0f898bb2 | Those that run side by side, two at a time on six cores | `zone-isolated`, `zone-long-outage`, `zone-loss-machines` and `zones-added` broke promise 9. The violations that the checker printed were of up to 2.6 s |
| ed4bcfd3 | 13 that run alone, and `flood` with 128 rows a call, on five cores | `flood`, which is [bug 495](../bugs/bug-495-no-index-node-inserts-100.md). `slow-machine` had a p99 of 203 ms for deletes while its leader lost packets, where 150 are allowed |

During all four zone scenarios, syncing one byte took 140 to 310 ms. A failover needs five syncs in a row, so that is [bug 184](../bugs/bug-184-failover-on-slow-disks.md).
To test that cause, they ran again at e62a8052 (`zone-isolated` at ed4bcfd3) with their folders in memory, and passed.
So did `slow-machine`, on that code and on 9c5d3a5. **Its failure is not explained.**
