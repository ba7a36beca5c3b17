# Bug 148: identical honest calls from several threads of one pymilvus client fail

State: partly fixed

Found by: the regression tests.

## How it showed

Six threads of one client listed and took down one row while two more kept the interpreter busy. 39 of 224 calls failed, five of them takedowns.
Takedowns fail that way at 624ed7e too.

Four threads that switched one row between the same two prices, with no busy threads but on cores that other work shared, had 4 upserts fail directly and 6 through a proxy.
Those workloads were part of `test_ordinary_work_with_threads_of_one_client`, which had passed on idle cores. They are now a test of their own, with the same load and assertion.

## Cause

The gateway gives each attempt the record of one challenged call, and nothing says whose record that is. A first attempt can take the record of a slow thread,
which then seems to have lost an attempt. This was first filed under [bug 137](bug-137-honest-calls-fail-the-challenge.md), but the shard need not have forgotten anything.

A second cause needed two shards. One applied its part of a call, and the other had a conflict. If the first part's keys changed during the challenge, the call failed as a repeat of itself.

## Fix

Identical calls are judged together, as [bug 32](bug-032-identical-retries.md) describes. The gateway needs only the sum of their failures, so it does not matter which attempt is whose.
An attempt that applies at once takes no call's place.

A call that passes within 200 ms sends its parts under the ID that they had at first, so a shard that has applied one says so.

Two cases are left.

- Three identical inserts that start one after another need a third round, and any takedown of their keys during it stops them, as it stops every insert that is over 200 ms old.
  They look like several retries, of which the first would now sleep for 270 ms. Letting them pass sooner could undo a takedown, which is worse.
- A thread that is over 110 ms late can be overtaken by one identical call, and is then exactly like that call's retry. It fails unless another identical call joins it, or its client is already known to be slow.

### Threads that join late, or return late

`test_identical_calls_from_threads_that_are_short_of_processor_time` failed a run of CI, with all six takedowns stopped at once. In 16 traced runs on busy cores, 3 tests of 215 ended in a stop, in two ways.

- **Newcomers ended rounds while the oldest call slept.** The test then ran to round 12. A call that has reached pymilvus's longest sleep may have failed any number of times, so two of those hid four new calls.
- **A test passed while a thread was still away,** since the first round holds for only 120 ms. That call came back alone.

Both cures only wait for longer, so neither lets a history pass that did not before. A model plays six threads for 30 s, each late by 120 ms on average, 300 times.

| | Runs in which a new call was stopped | Six or more calls |
|---|--:|--:|
| Before | 50 | 27 |
| **From the third round, wait for the oldest call; and hold for four times the lateness that this request's threads have lately shown** | 4 | 1 |
| That, and judge the youngest calls by themselves | 10 | 1 |
| The youngest by themselves, and only the wait for the oldest | 32 | 1 |
| The youngest by themselves, and only the longer hold | 12 | 1 |

Judging the youngest was our first idea, and was dropped: it passes a test sooner, which leaves more threads behind.
The hold is at most 1 s, and only for a request that several threads have made at once in the last 30 s. The first time that three do, it is 500 ms. Such an insert is then stopped by any takedown of its keys during the hold.

### The test that left its lateness to the interpreter

That test later failed CI again. Its threads were as late as Python's interpreter and the host made them, with no bound, so it asserted that the second open case never happens.
No gateway can ensure that: a thread that has been overtaken sends the same bytes, after the same sleeps, as another's real retry. Passing it could erase a later listing.

It is now marked with this bug, so that its failure is only reported: [a reader](../reviews/review-of-the-changed-checks-after-9f9d0494.md) pointed out that nothing else plays a longer lateness.
Two tests with set lateness must pass in its place. On a simulated clock, six threads take turns for 30 s, late by up to 110 ms in four patterns, and no call may be stopped. We ran it once with 100 seeds for each pattern, and keep 25.
On a cluster, five threads join a sixth that is away, and neither a takedown nor a listing may fail. The old test let listings fail. At 624ed7e the new one fails in its first pattern, on the listing.

## Tests

`test_three_identical_relistings_beside_a_takedown` is expected to fail. So is `test_ordinary_work_with_identical_calls_at_once`, which now usually passes: by our estimate,
its random calls meet the first case in one run of twenty. A run six times as long had no failure.

These must pass: `test_identical_calls_from_threads_that_are_late`, `TestNoCallOfThreadsThatAreLateWithinTheHoldIsStopped`, `test_ordinary_work_with_identical_updates_at_once`, `TestIdenticalNewCallsAllPass`, `TestIdenticalNewCallsPassWhenTheyKeepJoining`, `TestRetriesThatKeepJoiningDoNotPass`,
`TestAnAttemptThatAppliesAtOnceTakesNoCallsPlace` and `TestAPromptCallFinishesItsPartialWriteUnderTheSameName`.

## Cost

See bug 32. Identical calls also wait for the slowest of them, and for up to 4 s if one of their callers has left. A call that another joins within its first 120 ms counts its 200 ms from then.

## Review

See [the review](../reviews/review-of-identical-calls.md).
