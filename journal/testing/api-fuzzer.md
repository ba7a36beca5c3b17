# The API fuzzer

`make fuzz` sends random sequences of valid calls to a cluster of real processes, and checks every answer
against a model. [test/fuzz/doc.go](../../test/fuzz/doc.go) says how to run it and how to add a kind of call.

## Why we needed it

Creating a COSINE index on a collection in use crashed every gateway, and no test had noticed. The model test
and the fault suite are thorough about failures but narrow about calls. Each creates one collection with one schema
through our own Go client, sets its metric before the first row, and never empties, drops or restores it.
The tests of the API layer make every call, but against a stub or in one fixed order. Nothing tried the calls in
orders that nobody had thought of.

## Choices

**A model with several right answers.** We considered three ways to judge a read. We built only the last, so there are no numbers for the others.

- One call at a time against a map is exact, but nothing would race a change of schema, and the crash needs a race.
- The model test replays writes up to a reply's snapshot timestamp. REST replies have no timestamp, a write that spans
  shards has several, and a takedown hides rows from older snapshots.
- The fuzzer keeps every version of every row with the times at which its call was sent and answered. A read's level gives a
  window: the writes that it must see, and those that it may. Timestamps narrow the window where a reply has one. Each row
  returned must be a possible version, and each row that is certain must be returned.

The same window then describes an iterator's page, an export and a restore, which are all an old snapshot less later deletes. Changes of
metric, releases and drops have times too, and an answer must be right under some definition that was in force during its call.

**Checks wait for writes in flight.** A search can return an auto ID before its insert has been answered. Rather than model unfinished calls,
callers queue their checks, and the worker runs them between its own steps. At first the queue was unbounded. In collections of 24,000 rows a check took longer
than a read, and a round of 2 minutes took nearly 3. Now a background read is checked only by its status while the queue is long.
That was 3 to 19% of the 7,000 to 33,000 calls in a round. The worker's own reads are always checked in full.

**Its own encoders and filter evaluator.** The Go client makes only some of the calls, and using the server's filter package would
hide its mistakes. The fuzzer shares with the model test only the true score and the reading of metrics, which moved to `localtest`.

**What it does not judge.** It injects no faults and sets no limit on latency: a call has two minutes before it counts as a hang. It repeats a call that is shed for overload
or outlives its staleness bound. An approximate search must return enough rows, all live, in order and rightly scored, but its recall is left to other tests.
It runs without TLS, and does not imitate the SDKs' retries, which test/sdk does with the real ones.

## Does it catch bugs?

On 5685f9e, all seven runs failed (seeds 1 to 7, without the iterator). Three ended in **the gateway crash after a change of metric, at 0.3 s,
6.5 s and 18 s**. Three hit the first bug below, at 0.1 s, 0.1 s and 7.3 s. One counted a row too few at 35 s, just after
a delete by filter had raced an insert. That fits the known fault of deleting a row that no longer matched, but we did not confirm it. On 9b72a3f, before iterators
kept their snapshots, it reported that at 28 s.

We also planted bugs in 9a69beb, and ran seed 6:

| Planted bug | Caught after |
|---|---|
| A Strong read joins a barrier that began 20 ms earlier | 0.8 s, by a missing row |
| Compaction keeps dead rows | 1.2 s, by the counters of miscounts and duplicates |
| Compaction loses the rows that it evicts | 1.3 s, by the counter of miscounts |
| `not` of a comparison with null is true | 4.4 s, by a row that should not pass |
| A delete is acknowledged without waiting for the gateways | Not in 45 s. It needs a lagging gateway, which the fault suite provides |
| The crash on a view with no cells, with changes of metric left out | Not in 60 s at first; see below |

We had assumed that emptying a collection and compacting it would reach the second form of the crash. It does not, because the gateway must also hold
an unsealed row when the last region goes. The action "grow and shrink" now inserts a few rows just after it starts that compaction. It then
caught the bug, as a recovered panic, in one of three runs of 40 s (at 32 s, with seed 6 but not 9 or 10). So an hour should find such a bug, and CI's minute may not.

## What it found

Each of these is fixed, and has a test that fails without the fix.

**A new collection's first snapshot was in 1970.** `GetCompactionState` did not recognise the ID that `ManualCompaction` had just returned. That ID
holds the snapshot's time, which was a few counts above zero. A new log's first entry was proposed before the leader's first tick, so it was stamped 1. A grant could also
reach the gateway before any entry, and give a snapshot of zero. The first entry now bears the wall clock, and the first barrier waits for it.
Mending only the ID would have left `session_ts` wrong. Earlier tests all wrote a row first, and a write is stamped by the clock.

**A COSINE range search returned a score outside its range:** -0.0050156116 for a `range_filter` of -0.005015653. The bound was turned into a distance by a
subtraction that rounds, with a correction only for scores over a half. The same rounding made two close bounds equal, and the search was refused. A binary search over the floats
now finds the exact distance at which the score crosses the bound. It takes 32 steps, in range searches alone. The model test allowed 1e-5 at each end of a range.

**A session token was refused as never issued.** A client wrote to a collection, which was dropped and restored under the same name, and then read it at Session. An idle log's time
is the wall clock rounded down to 200 ms, so the old token was 1 ms ahead of the new log. A token up to a second ahead now waits for the idle ticks. Ticking up to the
token would be quicker, but would let a client push the logs' clocks forward. Until recently a drop slept for 2 s, which hid this, and no test carried a token from one collection to another.

**An insert with auto IDs that raced a drop was reported as unavailable,** which invites a retry, instead of not found. Every failure to reserve a block of IDs was given that one code.
It needs a drop during a gateway's first such insert, which no test arranged.

One finding is deliberate. A REST insert of 3,000 rows took 0.8 s on a busy machine, another client deleted one of its keys meanwhile, and the whole insert was refused.
That is the rule for [delayed writes](../log/retries.md), and it stopped 0 to 11 writes a round. The model allows it, and checks that a refused write changed nothing. A round fails if more than 20
writes that took under 100 ms are stopped in this way, since new writes would then be mistaken for retries. The most that we saw was 3.

## Every run

Runs on 5685f9e and with planted bugs are above. All used four workers, on a machine that others kept busy (a load average of about 50 on 32 cores), and all but the first were held to four cores, or to two where noted.
Each run had the fuzzer and the fixes above as they stood at the time, on top of the commit named. A run of several rounds goes on to the following seeds.

| Commit | Seed | Ran for | Result |
|---|---|---|---|
| 9b72a3f | 1 | 30 s | Passed, without the iterator |
| 9b72a3f | 2 | 40 s | Passed, without the iterator |
| 9b72a3f | 3 | 28 s | The iterator was not yet a snapshot |
| aff0e29 | 10 | 16 s | The fuzzer's mistake: it did not know that a collection refuses reads while it is restored |
| aff0e29 | 10, 11 | 4 min | Passed, without the iterator |
| 02fccf0 | 20 | 4 s | The fuzzer's mistake: it asked for a result over the limit of 512 MiB |
| 02fccf0 | 21 | 2 min | Passed, without the iterator |
| 8ae833f | 22 | 62 s | A slow insert was refused, which the model did not yet allow |
| 7f7c636 | 22 to 24 | 6 min | Passed |
| 9a69beb | 30 | 21 s | The COSINE range |
| 771d460 | 30 | 98 s | The session token |
| 771d460 | 31 | 74 s | The auto IDs |
| 2c284c1 | 31 | 96 s | The fuzzer's mistake: it restored under the name of an earlier related collection, whose deletes then count, as documented. Copies now take new names |
| d021770 | 32, 33 | 4 min | Passed |
| 9eca142 | 6 | 1 min | Passed on two cores. This is the part that CI runs |
| 9eca142 | 34 | 2 min | Passed on two cores |
| 9b4c8d0 | 35 to 37 | 6 min | Passed |

## The closing check

Eight fuzzers ran once at 83b3017, for up to 9 minutes each, on four cores apiece of four virtual machines. Each stops at its first failure.
None saw a wrong answer, a hang or a crash, but **six failed**. The rounds that passed came to 30 minutes, and not the hour that we had planned.

| Seeds | Ran for | Result |
|---|---|---|
| 157578167 to 157578171 | 9 min | Passed |
| 946257395 to 946257399 | 9 min | Passed |
| 271022315 to 271022319 | 8 min, and 34 s | A drop of an index was refused in the last round |
| 925099765 to 925099767 | 4 min, and 2 s | The same |
| 304214422 | 34 s | The same |
| 219446853 | 9 s | The same |
| 455222591 | 8 s | The same |
| 723766198 | 56 s | The fuzzer's mistake: a default value of 65,535 bytes took the schema over its limit, which the documents had not listed |

**The refused drops.** Drops and releases [have been guarded](../reviews/review-of-retries-and-limits.md#resent-drops) since 38cdfab, which is later than every run above. For a second after a gateway has not run for 125 ms,
it takes a gRPC call that has no send time to be as old as that pause. The fuzzer's calls have none, and it changes a collection several times a second. Its model allowed such a refusal for writes only.
We read the calls of the three that failed first. In each, the gateway had answered nothing for 0.12 to 0.17 s within the second before. Stopping the gateways for 200 ms on purpose, with seed 455222591, failed at the same call.

The refusal is safe and intended, so the fuzzer changed. It counts one against the round's existing limit of 20, waits, and makes a new call. Default values are cut to 4 KiB.
With the gateways stopped every 4 s as before, it ran its 45 s with no unexpected error, and then failed on that limit, with 85 refusals, as so many pauses should make it.

## The closing check, repeated

Eight fuzzers ran at 46e79b4 in the same way, and all passed their 9 minutes, which makes 72 in all. Each ran five rounds with consecutive seeds, from 958340115, 539178814, 146080022, 365332332, 141370672, 392027142, 520546541, 619001998.

## Fresh seeds, with other weights

Two of eight jobs in CI had failed, both in restores, and a run with the usual weights makes only a handful of those. So three fuzzers shared eight cores for 48 minutes, with fresh seeds and `-duration 1m`.
Some had other weights, which were not committed. A round goes on until every action has run, so those took up to 21 minutes.

| Weights | Runs | Failed | Cause |
|---|---|---|---|
| As in CI | 24 | 1 | [Bug 1922](../bugs/bug-1922-an-auto-id-insert-meets-a-drop.md). The 8 runs after its cure passed |
| Restores at 120 for 1, with more exports, bans and deletes by filter | 8 | 8 | [Bug 1920](../bugs/bug-1920-a-filter-in-the-backups-own-history-holds-a-row.md) |
| The same, after that cure | 5 | 0 | They made 1,571 restores |
| Restores at 25, and most rare actions at 14 | 3 | 0 | |
| Collections that last 2 to 8 steps, under a caller that hardly pauses, after 1922's cure | 9 | 0 | |

Raising the weights found in 20 s what four runs of the same build with the usual ones did not. The fuzzer has no action for aliases or renames, so [a review](../reviews/review-of-three-cures-and-the-standbys-feed.md) walked those with a script.
