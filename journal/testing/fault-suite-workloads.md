# The fault suite's other calls

The suite passed while drops lost writes, retries undid takedowns, and restores brought rows back. Its clients only
inserted, deleted and read, in one collection whose definition never changed. Somebody who had written none of the fixes
listed what the documents promise about the other calls, and added five workloads to `internal/lab/checker`. They run only
in new scenarios, so the old ones have the load, timing and seeds that they had.

## What is promised, and how it is checked

| Promise | Clients | Check |
|---|---|---|
| A drop is a takedown of every row, and no log takes a write after it (1, 6) | Two clients create, index, release, load, drop and re-create collections, and use them through every gateway | A drop counts as a delete of every key. A success needs a collection that may have existed |
| No gateway answers from an old definition, and a refused change never applies | The same | Each reply's scores, or its code 100 or 101, must fit a definition that may have been current |
| A delete by filter removes the rows that match throughout, and spares one that stops matching | 6,000 rows are deleted by a filter while four clients replace them | The filter's delete is ordered before any insert that it cannot match |
| Emptying a collection leaves nothing, ends no process and stalls nobody (9, 13) | The rest are deleted by key or by filter, and the collection is compacted and searched | The usual rules; the usual clients are held to promise 9 |
| pymilvus's iterator is a snapshot, less later deletes (6, 7) | Two iterators page through the main collection, each page at any gateway | A page owes the writes up to the first page's timestamp, and every acknowledged delete. It may show no insert sent after the first page returned |
| A restore leaves out rows deleted in any related collection, up to its end, and is never seen half full (11) | A backup is restored twice, while rows are deleted in the original and then in the first copy | Each read of a copy is judged against the inserts, and the deletes acknowledged before the copy was last seen closed |
| No SDK's retry or delayed request undoes a takedown, and no resent delete erases a later insert (11) | pymilvus (both interfaces), Node and Go are imitated. Replies are lost, requests are held up for 0.55 s and retries for 11 s, and a new connection goes to any gateway | A write resent after it succeeded must change nothing. An insert sent 500 ms before a delete is ordered before it |
| The same rows can be inserted again on purpose | A new connection lists them again | It must succeed at least once in a scenario |

We considered a separate model for each workload. Instead each record is rewritten as plain inserts, deletes and reads, and
the existing rules judge it, because those already handle unknown outcomes and have been tested with planted bugs. Only
definitions needed a rule of their own. 32 hand-made records test the additions. A scenario also fails if a workload
never made one of the calls that it exists for.

## Bugs in the system

All four were in the handling of retries. Its own tests had a healthy cluster, or one fault on an established connection.

**1. A leap of the log's clock let a delayed insert undo a takedown.** In a storm, two replicas' clocks were set back, and the
log fell 0.56 s behind. One was put right between a delete and an insert that had been held up. The gateway found the log time
of the insert's sending by counting back from the leader's latest clock, and got a time after the delete. We worked this out
from the timestamps in the record, and reproduced it in a unit test. The gateway now remembers leaps of over 100 ms, and
counts from the reading before them.

**2. A pymilvus retry that was itself held up for over 10 s was taken for a new call.** The connection's age was counted to the
request's arrival. It now counts to its sending. We suspected this from the code, and added the 11 s delay to show it.

**3. A resent delete erased a later insert if no query node was up.** The gateway reads the rows before it repeats such a
delete, and it took a failed read to mean that there were none, so that takedowns would not depend on the query nodes. But a
new call never relies on that read to succeed, and the documents promised that the row stays. The outcome is now unknown. This
too was suspected from the code. The scenario missed it in one run, and found it in the next.

**4. A Connect that waited for a paused gateway made the client's clock seem slow.** A Node insert that was then held up for
0.6 s looked prompt, and undid a takedown. The gateway now allows for its pause when it measures a clock. We considered
ignoring such a Connect, but then a client with a wrong clock would have no offset in its identifier at all.

Two relatives of 1 and 4 remain, and are listed in [compatibility](../../docs/guide/retries.md#what-cannot-be-told-apart). They
were found by reading. A storm could meet the first, and would then fail.

## A bug in the test

The first run reported that a session's snapshot went back. The new clients had sent overlapping Session reads under one client
number, and the checker takes those for one session. They now read at Strong, which is how such reads are served, or at Bounded.

A reviewer confirmed that the test was wrong, and that its replacement is as strict. A read owes nothing to one that has not returned when it is sent. These
clients send no session token, so the gateway gave their Session reads the Strong level anyway, and the checker now holds them to every acknowledged write
rather than to one client's. Reads that do carry a token are still made only on the main collection, whose definition never changes.

## Every run

Each had four cores to itself, on a machine whose load average was 35 to 90. Seed A is 1382989125862756321, and B is 764045060574011029.

| Program | Scenarios | Seed | Result |
|---|---|---|---|
| Before the four fixes | `every-workload` | A | **Failed**: the bug in the test |
| | `every-workload`, `catalog-changes`, `sdk-retries`, `bulk-deletes`, `iterators`, `backups`, `every-workload-overlapping` | A | Passed |
| | `every-workload-in-a-storm` | A | **Failed** (1) |
| | `sdk-retries-without-reads`, with the 11 s delay added and one outage | B | **Failed** (2) |
| | The same, with a second outage | B | **Failed** (2, 3) |
| With 1 to 3 fixed | `sdk-retries-without-reads` | B | Passed |
| | `every-workload` | A | Passed |
| | `every-workload-in-a-storm` | A | **Failed** (4) |
| With all four fixed, and the catalog's clients busier (see below) | `every-workload-in-a-storm`, `every-workload`, `catalog-changes`, `sdk-retries` | A | Passed |

The other four were not run again after the fixes, and none has been run with TLS or on two cores.

The real SDKs' retry tests passed after the fixes. One further check, of pymilvus with a gateway paused for 33 s, failed because the paused
process had died. It had been started in the background of a shell that then exited, which is [known](fault-suite.md#bugs-in-the-tests)
to do that, though we did not see the exit status. Run once more, in the foreground, it passed.

At 5685f9e, with seed 1, each of the five workloads failed its own scenario:

| Scenario | Violations | Among them |
|---|--:|---|
| `catalog-changes` | 3 | Scores by the old metric; "not loaded" after a load |
| `bulk-deletes` | 3,828 | Rows that had stopped matching were deleted |
| `iterators` | 76,993 | Pages showed later writes |
| `backups` | 1,077 | Copies were read half full, and had rows that were taken down |
| `sdk-retries` | 20,248 | Retries undid takedowns, and erased later inserts |

Those runs did not crash a gateway, as a change of metric was known to. The crash needs unsealed rows at the moment of the change,
and the clients had written only after each. We added one that inserts and searches throughout. With it, `every-workload` crashed
a gateway of 5685f9e, and found 29,364 violations. No run has shown that program's other known failure, a write lost after a drop.

## Planted bugs

Eight were added to `test/mutants`, and each was built and run by hand. `every-workload` caught seven, naming the right promise:
ignoring the Go SDK's retry header, trusting a new pymilvus connection, ignoring a request's delay, applying no delete made during a
restore, deleting by filter whatever has changed, taking a new snapshot for each page, and hiding no later delete from an iterator.
The eighth tells no log of a change of index. It survived `every-workload`, before the busier client was added. `catalog-changes`,
to which it is assigned, caught it with 26 violations.
