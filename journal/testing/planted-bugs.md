# Planted bugs: do the checks work?

A suite that passes says nothing until it has been seen to fail. `test/mutants` holds 79 bugs as exact-text
replacements, which `go build -overlay` applies without touching the tree. It was written by someone who wrote
neither the system nor its checks.

    go test ./test/mutants    # seconds: every bug still fits the code, and compiles
    make mutants              # about a quarter of an hour, three at a time on 8 cores: every bug is caught

A bug counts as caught only if a failure **names its promise**, and the same checker passes without the bug.
An earlier table (simulator.md) accepted any failure. That would have hidden the worst hole below, since the bug
that exposed it broke five other promises.

The runs were on 8 cores of a 32-core machine whose load average was 45 to 185. The tables are from one whole run
at 94bded5. Three bugs (5, 7 and 8 below) were run again alone after it. Those in bold survived at some time.

## On real processes

| Promise | Planted | Scenario | Caught as |
|---|---|---|---|
| 1 | Acknowledge while the sync runs | lost-majority | Acknowledged sooner than a majority could sync |
| 1 | Compaction loses the rows it evicts | handoff-races | The audit lacks a row |
| 2 | Join a barrier that began 20 ms ago | handoff-races | A snapshot older than an acknowledged write |
| 2 | Compaction keeps dead rows | handoff-races | Exact search returns a dead row |
| 2 | **Answer without a quorum** | stranded-leader | A strong read lacks a row |
| 3 | **Ignore a bound under the default** | stranded-gateway, and now tight-bounds | A bounded read lacks a row that it owes |
| 3 | Ignore the session token | handoff-races | A session lacks its own write |
| 3 | **Trust a token that tracks no reads** | stranded-gateway | A session's snapshot goes back |
| 4 | Overlap the two sides, with the merge's guard off | handoff-races | A key listed twice |
| 4 | The same, with the guard on | handoff-races | The guard's counter: 1,362 duplicates |
| 5 | **Acknowledge an insert once proposed** | stranded-leader | Acknowledged with two replicas dead |
| 5 | Never say that a write was refused | lost-majority | An unknown outcome where a refusal is due |
| 6 | Acknowledge a delete without waiting for leases | delete-lag | A deleted row returned |
| 6 | **Answer after the lease has ended** | stranded-gateway | The same |
| 6 | Show rows deleted after the snapshot | delete-lag | The same |
| 6 | A region misses the deletes during its compaction | delete-lag | A count that is too high |
| 7 | Report the wall clock as the snapshot | handoff-races | A read lacks a row at or below its snapshot |
| 7 | Show a sealed row that was replaced | handoff-races | An old version returned |
| 8 | Tag a whole call by its first row | handoff-races | 189 of 1,655 searches miss |
| 8 | Trust the tag of a rewritten region | handoff-races | 46 of 1,589 miss (0 of 1,752 with no bug) |
| 9 | Hold elections after 2 s | time-tick-stall | Strong queries stop for 2.02 s |
| 9 | **Hedge a search after 2 s** | one-of-each | A bounded search waits 1.6 s on a paused node |
| 10 | Trust an old disk | old-disk-majority | A write acknowledged by a false majority |
| 10 | Found a shard again on an empty disk | old-disk-majority | The same |

Three came later, with the clients that the closing check added. They were run at db6b583.

| Promise | Planted | Scenario | Caught as |
|---|---|---|---|
| 2 | Serve REST at Eventually | stranded-gateway | A strong search over REST returns an old version |
| 6 | A delete whose filter names no key spares a row | time-tick-stall | A deleted row returned |
| none | Ignore a range's far end | time-tick-stall | A score outside the range |

## In the simulator

| Promise | Planted | Seed that named it |
|---|---|---|
| 1 | **Acknowledge while the sync runs**; never sync | 1; 67 |
| 1 | Trim unsealed writes; lose evicted rows | 1; 3 |
| 2 | Join a barrier that began 20 ms ago | 15 |
| 2 | **Answer without a quorum** | The story `deposed-leader.txt` |
| 3 | Ignore the bound; ignore the token | 2; 2 |
| 4 | Keep a row that a delta replaces | 44 |
| 5 | Call a doubtful write refused | 17 |
| 6 | Acknowledge a delete at once; a new leader does not wait | 2; 5 |
| 6 | **Lease before the log has the gateway**; leave it out of the log | 5; 0 |
| 6 | Count a lease from its arrival; use one before its feed | 235; 942 |
| 7 | Skip a gap in the feed | 1 |
| 9 | Wait 2 s for a silent leader | 12 |
| 10 | Trust an old disk; **ignore a frame's checksum** | 65; 0 (at 7c4a435) |
| none | Forget retry IDs at an election; stamp by the wall clock; answer without a quorum | 1; 1; 1,241 (at 7c4a435) |

## What the survivors showed

None was a bug in the system, which passes every stronger check.

1. **No acknowledgement had ever been checked against promise 5.** The suite noted when a lost majority took
   hold, and then overwrote that time with the end of the fault, so the checker looked at an empty interval. The
   checker's own tests passed, since they make their histories by hand. Only the one write sent at the end of the
   fault was judged. Mended in 324a504; promise 10's check of acknowledgements had the same hole.
2. **A node that is cut off is not tempted.** A gateway cut off from everything cannot reach the query nodes, so it
   fails whether or not it minds its lease and its bound. `stranded-gateway` cuts it from the logs alone.
3. **Three shards hide one that lies.** A barrier needs every shard, so the honest ones hold up a deposed leader's
   answers. `stranded-leader` has one shard, and wakes the old leader beside a gateway that knows no other. In the
   simulator that bug failed 2 seeds of 1,000, both as promise 3, so it has a story now.
4. **Every client that tracked no reads wrote just before each read**, which kept its token fresh. One now only reads.
5. **A gap ends when any later probe succeeds**, so a few queries stuck on a paused node did not show. Each strong
   and bounded query is now held to promise 9's limit (dfca0d0).
6. **A lease for an unregistered gateway** does harm only if the entry is lost while heartbeats pass, and the leader
   then fails. 1,000 seeds never did that, so the model now checks each grant itself.
7. **An ignored checksum** failed 92 seeds of 1,000, but never as promise 10: those that we read were replicas
   panicking on the rot. We first moved the bug to those that break no numbered promise; see the last table.
8. **An early acknowledgement** was named as promise 1 by seed 239 on one commit, and by none of 1,000 on the next:
   it needs a power cut in a window of milliseconds. The model now checks, at each acknowledgement, that a
   majority's disks have finished a write that began after the call. 1,500 seeds pass that with no bug.

One catch was false. The slow hedge was first "caught" during the wrong fault, by four probes whose connections
were reset. It seems that they were still in flight when the next fault killed their gateway, which could also
fail a sound build. Reading each verdict is still worth the time.

Nothing here would notice an object store that does not sync: the simulator's is a stand-in, and a killed process
loses nothing. Only a real loss of power tests that.

## Changes that authors made to their own tests

Where the first version was never committed, we judged the test by planting the bug that it is meant to find.

| Change | As strict? |
|---|---|
| `TestForce` cut its ledger at `Loss.Kept` | **No.** It believed the code under test: dropping the survivor's tail, or misreporting either index, passed. It now cuts at what the survivor held, and fails all three (0d8f9ec). |
| The log's once-failing seeds became stories (0e36ced) | Yes. With either old bug put back, its story fails. |
| `-short` runs a tenth of the log's seeds, and 8 of the simulator's | Yes. Only `make race` passes it; `make test` runs them all. |
| pymilvus: 1% on approximate scores, rounding on exact ones | Yes, and the 1% is what is promised. But pymilvus rounds by itself, so neither version tested the server. `TestScoresAreRounded` does (13bf4a4). |
| pymilvus: the database name goes to the client's constructor | Yes. It fails if the header is ignored; `refusal_test.go` covers the request's field. |
| Node: `get` returns dynamic fields under `$meta` | Yes. The SDK's `query` does not unpack that column, and the whole row is still compared. |
| `stream`'s `expect` reads a seal (1584dd7) | Yes: the same replica, gate and snapshot, and every key. It fails if a seal keeps a deleted row. |
| The simulator's gateway pins its view (f591627) | Yes. The real one does, and no check changed. |
| `takedown-opt-out.txt` blinds its gateway | Yes. That is the harder case, and it fails if Session ignores the lease or a long bound needs one. |
| The simulator's stream node opens a replica when called (1abb78c) | Yes. It follows the fix to the real one. |
| The setups of `TestASlowJobsFilesAreCollected` and `TestACrowdedCellIsRedrawnEarly` | Yes. Each fails with its rule turned off. |
| Probes wait 10 s, not 4; storms, logs searched for panics, filtered reads (7c1ec9d, 7247d2a, 7a4db2d) | Stricter. No limit moved. |
| Two scenarios stopped drawing faults at steps (511736b) | **No.** The test was wrong to wait for a step that might not come, but it dropped all 26. They are back, with compactions asked for so that the step comes (1465dde). |

On the way we found that `go test` served cached results for the tests that build the program, whatever had
changed in it. `make test` now passes `-count 1`.

## The changes above, checked in their turn

Whoever strengthens a check is also its author. So somebody who wrote none of these read each against the code
around it, and asked whether anything that failed before could now pass.

| Change | As strict? |
|---|---|
| Judge the writes sent without a majority; strand nodes (324a504) | Stricter. `Struck` moves earlier only for a lost majority, which widens the interval judged. Scenarios and a client were added, and none removed. |
| Move the simulator's bugs to `test/mutants` (c1d47e0) | **Not quite.** All 19 are there, and 17 must now be named, but the seeds were no longer required to catch a grant without a quorum: a story written for it was. The seeds must again (7c4a435), and seed 1,241 does. |
| 3,000 seeds for a bug, after 1,000 (bd31d43) | Yes, against the table before it moved, which had 3,000. It is looser than c1d47e0, and the catch above needs it. |
| Stops at each step in the two large scenarios (1465dde) | Stricter than 511736b. The larger pool changes which faults a seed draws, as it had before. |
| Hold each query to promise 9 (dfca0d0) | The new check only adds. But **no** for the rest of that commit: the ignored checksum, which the simulator had not named as promise 10, was asked only to fail somehow. Now a node that crashes on its rotten disk is blamed for promise 10, and the bug must be named again (7c4a435). |
| A majority could have synced (2fd1652) | Stricter. It adds a check and draws no random number, so every seed runs as it did. |
| Calls in flight return before the next fault (4104074) | Yes. Each call is judged as before. The calm between faults grows by the slowest call then in flight, and the load goes on, so the next fault still meets calls under way. |
| Range searches, REST, deletes by version, drains (db6b583) | Stricter. Its exemptions (REST has no timestamps; a search with a radius may come back short) reach only the new kinds of call. The old clients keep their seeds. |
| Three more planted bugs (03f1e38); inserts held to the limit while the store, index or meta nodes are gone (bf10836) | Stricter. One only adds, and the other removes an exemption. |
| A crash on a rotten disk is named as promise 10 (7c4a435) | Stricter. The crash still fails its seed, no random number is drawn, and two bugs must be caught again. |
| Cells that tie may exceed twice the effort in `TestEffortBoundsTheCells` (bc4ba9e) | Looser only where every cell probed ties, as the router now intends. It read its limits from the router, and now has its own (580820f). |
| The query node's model test waits for an empty view (ced1c17) | Yes. It adds a bounded wait, and no check changed. |

The same reading found that the benchmark counted rows that fail a query's filter, but passed the run all the
same. They now miss its `answers` condition.

On the code of 80ac686, `make mutants` ran whole, once, and caught all 50 bugs.

## After the fixes of the known bugs

At aa893e9, `make mutants` ran whole, two at a time on six cores, in 35 minutes. It caught 78 of the 79 bugs, and every checker passed with no bug.

**"Ignore a bound under the default" survived `stranded-gateway`.** The tightest bound that the clients asked for was 100 ms, and a stranded gateway stops answering after 130 ms,
so a read had to fall in a window of 30 ms. `slow-everywhere` caught the bug in one run of three. The new scenario `tight-bounds` plays the same faults with bounds of 1 to 20 ms, which a healthy gateway's
snapshot often exceeds. It caught the bug within the first second in three runs of three, and passed three times without it. The other scenarios are unchanged.

At 2bde2fa it ran whole again, in 30 minutes on six cores, and caught all 79.
