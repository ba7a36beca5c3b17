# Bug 127: a thread's retry passes for a new call if its identical twin does not return in time

State: shown impossible

## How it showed

A proxy held two identical upserts from one pymilvus client while their row was taken down, and then failed them 20 ms apart. The row came back.
That history is now told apart, by the fix of [bug 32](bug-032-identical-retries.md). What is left needs the first thread to stay away too.

## Cause

In one history a new call is challenged at 0 ms and returns at 12 ms. In the other, thread A's retry is challenged at 0 ms, thread B's retry arrives at 12 ms,
and A does not return. The gateway sees the same bytes at the same times. The first must apply, and the second must not.

No answer can make the client reveal more. All that its retry loop carries across a sleep is the backoff and a count. B has lost one attempt, so at 12 ms it
is in exactly the state of the new call. A schema mismatch makes a thread echo a timestamp of the server's choice, but through a cache that all threads share.

## Fix

The gateway waits for A, and no wait is long enough for a thread that never returns. These remain exposed:

- A gives up, as when its timeout passes, and B arrives in the next 10 s. B then looks like a new call that was slow once.
- B arrives while A sleeps between two later rounds, and that sleep is longer than half B's timeout.
- B arrives within about 160 ms of A's first challenge, and A stays away for over 120 ms, as when it had lost three attempts or more, or its process stalls. A longer hold would keep a new insert past the 200 ms after which any takedown stops it.
- The log had seen the insert apply twice, and A stays away for over 4 s, or half its timeout.

A retry also applies along with an identical call that really is new. A retry ID, or a client for each thread, avoids all of this.

## Tests

The case `never returns` of `test_retry_that_arrives_when_a_challenged_twin_is_due` is expected to fail. The first test of this bug, `test_identical_upserts_that_two_threads_lost`, must now pass.

## Cost

See bug 32.

## Review

An independent review agrees that no complete fix exists, and that more rounds of the challenge cannot help. It found that the first test's history could be told apart.
[A second review](review-of-identical-calls.md) found the exposure wider than this page said.
