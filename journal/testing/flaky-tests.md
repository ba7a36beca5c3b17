# Tests that failed now and then

CI runs once, on a small machine, so a test that fails one time in fifty refuses good work. Each such
failure is treated as a report of a bug until it is shown to be the test's own.

## A healthy cluster that said it was not

The Node SDK's `checkHealth` came back false once, while other clients' tests were creating and dropping
collections. The guess was that a new collection had no leader yet. It was wrong: the call waits 3 s for
one, and the whole test took 0.5 s. The check lists the collections and then runs a barrier on each, and
one had been *dropped* in between.

Three clients that created and dropped collections for 10 s showed that, and something worse beside it.
`/status` did have the guessed fault, and on every gateway at once, so a load balancer would have had none left.

| | Polls | `checkHealth` false | `/status` unready |
|---|--:|--:|--:|
| Before | 1,297 | 22 | 292 |
| After | 1,443 | 0 | 0 |

A dropped collection now counts for neither. One made since the gateway started gets 10 s to come up. Not
counting it until it had first been read would be simpler, but a gateway that could reach no stream node
would then stay ready for ever in a new cluster.

## The benchmark's tests, on a fake clock

These offer a second or two of open-loop load to a fake server, and expect a planted bug to be found. Two CI runs failed on them. In the second, under the race detector,
the generator ran 1.3 s late and every query was sent before any write was acknowledged, so no query was owed the snapshot that the planted bug withheld.

| Attempt | Outcome |
|---|---|
| Longer runs for two of the bugs (below) | Another bug was missed |
| Running the package alone | It starved itself: its thirty tests run side by side, and used 11 cores |
| `testing/synctest`, with connections in memory | Passed 20 of 20 on four busy cores, and they need not run side by side. Time now stands still while any goroutine can run |

The first two treated the symptom. The loads and assertions are unchanged. Calls would take no time on a fake clock, and so never overlap, so the fake now delays each request and reply by up to 4 ms, and one in sixteen by up to 100.

## A case that needs its cores

`test_inserts_go_on_while_one_query_node_is_paused` failed twice while other tests shared its cores, at loads above 100: once with a gap of 3.1 s, and once in its set-up.
We suspected the new cost of writing images. With less beside them, 91741766 and 1f2e03c3 each had gaps of at most 0.1 s in two runs, and the builds before and after images both carried its load on 2.4 to 2.5 cores. The test is unchanged.

## A call that its own test cancelled

`test_a_changed_index_needs_no_challenge` failed in a full run. It discarded the future of an `_async=True` call, and Python's gRPC cancels a call whose future is collected. The server may then stop the work, as promise 13 says.
In a loop, 114 of 240 such calls were lost with the future discarded, and none of 240 with it kept. The test now waits for the result, and its assertion is unchanged.

## Looking for the next one

Tests were run again and again on two cores of a busy machine, with and without the race detector. That found nothing,
so two kinds of stress were added by hand.

- **Freezing** a test and its processes for up to 0.6 s, about once a second, as a crowded virtual machine does. One test
  of the benchmark then missed its planted bug, in one run of six. A run of 1.5 s gave it only two to five chances, and a
  stall leaves writes in doubt, which excuses a wrong answer. Those runs are now four times as long.
- **Delaying** all that one gateway hears by 120 ms, to expose a stock client's test that counts on a Bounded read
  being fresh. None does.

Reading found more than running did, though none of these was seen to fail. Six packages' tests chose a free port and
listened on it later, or again after a restart: most in the range of outgoing connections, and etcd's in that of the
clusters which other packages start. All now [claim](../../internal/net/ports/ports.go) ports as clusters do. The console's test
would have failed if the browser's helpers were still writing to its profile as that was removed.

What is left is the fault suite itself. It holds real processes to promise 9's times, so a machine that stalls for
a second during a failover fails it. Its log says when that happened.

## Thinning that depended on which loop woke first

`test_retries_after_thinning` took 55 s in one run and 71 s in another, and then failed in CI with 26,532 keys left after 90 s. Those times differ by whole turns of a 20 s timer.
The written keys and the deletes are read by two loops on that timer. Thinning chose every run that was old enough, and did nothing if the deletes had not been read as far as the last of them.
The test makes even the newest runs count as old, so each turn worked only if the deletes' loop went first. Real runs are a day old by then, so no user would have seen it.
Thinning now goes as far as the deletes have been read. The test is unchanged, and `TestThinningGoesAsFarAsTheDeletesHaveBeenRead` fails without the fix. We found the cause by reading, since the failed run's store was not kept.

## After 9c5d3a5

`TestADropBindsNodesThatCannotReadTheStore` failed twice on a busy machine, with "gave up waiting for gateway-2 to report catalog_stale". We blamed bug 538, but the test of that fix then failed in the same way.
The gateway's log said "reading views through other nodes". In 23 of 24 trials with a paused gateway, it had missed a view, and so had fetched the new catalog through a peer. It was right to report nothing.
Both tests now close that path too, with the failpoint `blob/proxy`. Their assertions are as before. At a reviewer's request, the paused gateway's test also runs with the path open.

Eight tests in two packages of `make race` failed together at 55071abe, about 35 s into that stage. Most said that a shard "did not confirm the change", with "context deadline exceeded", and they were on separate clusters.
All had passed in `make test`, minutes before. The likely cause is the kernel writing out the compilers' files, which stalls every sync. That was not measured. `make test` and `make race` now compile, and sync, before they start.

K42 failed in its set-up again, with two other cases of the same load: 3,700 to 6,975 rows a second, where 8,000 are needed. Those two overlapped a probe of ours. No call was refused.
On three cores, the cluster used 1.89, 1.95 and 1.80 of them for that load in 9c5d3a5, and 2.02, 1.99 and 1.81 now. With K42's older rows it seemed to use all three. The host had taken about 14% of the machine's busy time.
We first blamed a lack of cores, and marked the four cases as needing six. That changed nothing: their file has given them six since before 9c5d3a5. Bug 51's case then failed at 7,775 rows a second.

The cause was the test's writer, which sent one call at a time, and so failed whenever calls took over 31 ms.
We caught it at 27 to 33 calls a second, of 40, with no limit on inserts, a backlog under 80 MiB, and over three of the six cores idle.
Each call then took about 6 ms of processor time in the client, 10 in the gateway, 13 in the leader and 6 in a follower, one after another. In another run those were about a quarter less.

Six callers now share one schedule, so the load arrives until calls take about 150 ms. No limit is looser: each batch's own wait is held to the limit that the gap had, since one caller could otherwise be stuck unseen.
The paused node's case also holds the gap to the promised 1.5 s. The cases keep six cores, because the load with older rows takes about 2.7. They passed eight runs of eight on three.

K22's control answered 211 of 400 queries a second once, while two regression runs shared every core. It passed three runs alone. It was written for four cores and had three, and now gets four.
That run had half of three cores, and its 400 queries a second take 2.65, since each scans every unsealed row of so small a collection. On two cores it answered 225 to 362.
A floor that fell with the share of the cores that others took was tried in cfae32bb. Two independent readers found it weaker, so it is 300 again. The case needs its four cores to itself.
In one of eight repeats its cluster did not start: the harness reserved two ports for its eight gateways, and another cluster had the fifth. It now reserves one for each.

`slow-gateway`, seed 18161087426881122294, failed once after the port of bug 347. Beside the starved gateway, the p99 of strong calls was 88 ms, where 80 are allowed.
Bounded calls took 39 ms too, against under 10 with the other faults, and the machine's load average was about 60. So we suspect the machine, but did not prove it.
That seed then gave 7 and 20 ms before the port, and 14 and 7 ms after it, in alternate runs.

## Failures on an overloaded machine

Each of these came once, while several suites shared the cores, at load averages of 60 to 210.

| Test | What it said | Outcome |
|---|---|---|
| `TestFaults/every-workload` | No restore succeeded. Its only one ran for 18 s, until every node was killed | Syncs took up to 400 ms, as in bug 184. Playing the faults again until one succeeded was judged less strict, and undone |
| `test_every_client_agrees_with_the_model[go]` | Our client's Session read lacked another client's writes | The test was wrong, since a session owes only what it has seen. It now makes a strong read first |
| `TestForcingALaggingReplicaKeepsSealedAndUnsealedBans` | A banned write's outcome was unknown | By reading, it had been sent twice, and a lift could admit the first copy. Unchanged |
| `test_idle_strangers_on_the_ports_between_nodes` | A restarted gateway took no row down in 20 s | Not explained; four further runs passed |
| `TestFaults/slow-gateway` | A p99 of 88 ms, against 80 | Not explained; its seed passed twice |
| `test_ordinary_work_with_threads_of_one_client[proxy]` | Two of 150 relistings "took too long to come back" | A build ran on its cores. A client that stalls during a challenge looks like a retry (bug 155), but no stall was measured |

## Six failures that were then reproduced

Each had failed once or twice. Rerunning them had shown nothing. Busy loops on their own three cores, or a delay at the suspected step, gave the same messages.

| Test | How it was reproduced | Cause |
|---|---|---|
| `TestBriefStallsUndoNoDeleteAndStopNoRelisting/pymilvus` | 9 to 12 busy loops | **A challenge dated a stalled insert after the delete** ([bug 855](../bugs/bug-855-challenge-redates-a-stalled-insert.md)). We had wrongly blamed the 10 ms that an insert has to reach its leader |
| `TestDeletesDuringARestoreHold` | Syncs of 0.6 s, in a test of `status` alone | The command took a slow shard for a stalled one ([bug 856](../bugs/bug-856-status-calls-a-slow-shard-stalled.md)) |
| `TestNoCallerStopsTheOthers/costly_filters_end_with_their_callers` | 90 busy loops; 24 were too few | A scan's wait for a core made it count as long ([bug 857](../bugs/bug-857-small-scan-counts-as-long.md)) |
| `TestDeleteByFilterUnderUpserts/a_row_that_stops_matching_survives` | 30 busy loops | A delete that was still under way stopped a briefly stalled insert ([bug 858](../bugs/bug-858-racing-insert-refused-after-a-brief-stall.md)) |
| `TestADeletedRowLeavesEveryFileInTime` | A pause of 15 s before its first search | The test's set-up needed a seal file, and those are collected after about 5 s |
| `TestARestoreSparesWritesToTheOpenedCopy` | Its deletes were made before the last replay that precedes the opening | The insert was sent while the copy was closed. It waited, and a replayed delete overtook it. No stall of 40 ms was needed |

Three tests were wrong in their set-up, and keep their assertions.

- The erasure test holds off collection until its first search has ended. Its limit counts from the delete, as before.
- The restore's test waits for the copy to open before it inserts. The late replay must still spare that row.
- The test of brief stalls waits for its gateway to stop. In one traced failure of four, the gateway had read the insert after SIGSTOP was sent, and the two calls merely raced.

Two can still fail on a starved machine, where the product does as documented. An insert is refused if it stalls until a delete has been acknowledged, and a gateway that lacks processor time sheds calls.

## A crash of the race detector

`make race` once ended `internal/lab/bench` with `SIGSEGV` in the runtime, on `goroutine 0 [idle, synctest bubble 28]`, during `TestFullReadsAreTimedAndChecked`.
Go 1.26 gives all of a bubble's timers one context of the detector, and that package's tests fire thousands from many threads. golang/go#78156 reports a similar crash. We did not reproduce it, so that cause is likely and not proved.
Under the detector, the package now runs on one thread.

## Two threads with one child

CI refused 2e07c86e for two failures. One was [the soak](the-soak-that-failed.md). In the other, `test_calls_that_are_older_than_65_s` read `o\n` from a Node program that prints `ok\n`.
The harness added each new process to a list, closed its log, and returned the list's last entry. That case starts six at once, so two threads could be given one process, and share its bytes.
Six threads met that in 118 of 1,000 rounds, and in none once each was given its own. Three other places had the same mistake. `test_each_thread_gets_the_process_that_it_started` shows it.

## Three more, on the way to the last commit

`make test` on two cores failed once, and that was [bug 892](../bugs/bug-892-challenged-node-insert-forgets-its-stall.md). The control of bug 848's case failed once, and is now [an open bug's case](../bugs/bug-893-busy-cluster-refuses-a-lone-writer.md).

`test_inserts_go_on_while_one_index_node_is_slow[slow_store]` failed once, in a run of about 800 cases:

    sealing fell 23 s behind, and no insert was taken for 9 s: ['refused: overloaded: shard c/0 has more queued or unsealed writes than it may hold; ...']

No node logged anything meanwhile, and the planner has not changed since 0f898bb2. The failure is not explained, and the test is unchanged.
One guess is that `hedgeStraggler` found the healthy node busy, since it passes over a node whose own job is a quarter as old.

It later failed again, 20 s behind. That guess was wrong: see [bug 1120](../bugs/bug-1120-slow-seal-not-hedged-while-logs-fill.md).
