# Bug 127: a thread's retry passes for a new call if its identical twin does not return in time

State: shown impossible

Found by: the work on bug 32.

## How it showed

A proxy held two identical upserts from one pymilvus client while their row was taken down, and then failed them 20 ms apart. The row came back.
That history is now told apart, by the fix of [bug 32](bug-032-identical-retries.md). What is left needs the first thread to stay away too.

## Cause

In one history a new call is challenged at 0 ms and returns at 12 ms. In the other, thread A's retry is challenged at 0 ms, thread B's retry arrives at 12 ms,
and A does not return. The gateway sees the same bytes at the same times. The first must apply, and the second must not.

No answer can make the client reveal more. All that its retry loop carries across a sleep is the backoff and a count. B has lost one attempt, so at 12 ms it
is in exactly the state of the new call. A schema mismatch makes a thread echo a timestamp of the server's choice, but through a cache that all threads share.

## Fix

The gateway waits for A, and no wait is long enough for a thread that never returns. But B used to take A's place in any round, and so inherit its failures. Two rules now stop that.

- An attempt that returns too early for the failures counted so far is some other call, and the count begins again.
- A call that passes in the third round or later is sent back once more, and must stay away for as long as its failures require.

In each case that is left, the gateway sees the same as for an honest call.

| The retry B passes if | The honest history that looks the same |
|---|---|
| A gives up after one round, and B arrives in the next 10 s | A new call is slow once |
| A gives up after two rounds, and B arrives 30 to 90 ms later | The same. Another round would keep it past the 200 ms after which any takedown stops it |
| A gives up after any round, and B arrives 10 to 30 ms later | A gave up earlier, and a new call that was first seen in that round returns at once |
| A gives up later, and B has lost as many attempts as A was sent back, or is delayed by as much | A new call is slow several times |
| A gives up later, B arrives when a new call would, and half its timeout has gone | The same, and another round might outlast that call's timeout |
| A is asleep for longer than half B's timeout, or for over 4 s | A new call that is slow, and must be answered within its timeout |
| B arrives within about 160 ms of A's first challenge, and A stays away for over 120 ms | A new call returns at once, and must apply within 200 ms |

A retry also applies along with an identical call that really is new. A retry ID, or a client for each thread, avoids all of this.

## Tests

The case `never returns` of `test_retry_that_arrives_when_a_challenged_twin_is_due` is expected to fail. The first test of this bug, `test_identical_upserts_that_two_threads_lost`, must now pass.
So must `TestARetryDoesNotInheritTheRoundsOfATwinThatGaveUp`, `TestANewCallPassesAfterATwinThatGaveUp` and `TestASlowNewCallPassesItsConfirmation`.

## Cost

See bug 32. A new call that was over 60 ms late twice is sent once more, which takes 0.3 to 2.4 s and the time to encode it.
A new call can fail if it is over 20 ms late, and an identical one gave up after two rounds or more within the last 10 s.

## Review

An independent review agrees that no complete fix exists, and that more rounds of the challenge cannot help. It found that the first test's history could be told apart.
[A second review](../reviews/review-of-identical-calls.md) found the exposure wider than this page said.

[A third](../reviews/review-of-the-challenge.md) checked the argument against pymilvus 3.0.2's retry loop, and agrees. The loop's count and start time decide only when it gives up, and are never sent.
So a thread that has lost one attempt sends what a new call sends after one challenge, and sleeps as long after every later answer. Only the return of A could tell them apart, and A is gone.
That covers the arrival at 10 to 30 ms, which is enough to rule out a complete fix. Some of the table's other rows are a choice between this risk and failing a slow new call.
