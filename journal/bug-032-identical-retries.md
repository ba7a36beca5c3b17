# Bug 32: two threads' identical retries passed each other's test

State: partly fixed, and still open

The fix below rests on timing. Its test passed at first, and later failed on cores that other work shared: one row of five came back. So the test is
expected to fail again. [Bug 127](bug-127-twins-that-never-applied.md) is the case in which neither attempt had applied.

## How it showed

Two threads resent the same upsert 10 to 30 ms apart. The second looked like the first returning promptly from its challenge, and undid a takedown.

## Cause

No header names a thread, so attempts with the same bytes are matched by time alone.

## Fix

The log marks a call that has applied twice without having been shown to be new. An attempt at such a call that seems to pass is held until 110 ms after the challenge. If the challenged attempt was another thread's retry, it returns by then, and neither applies.

The rest cannot be closed. In one history a new call is challenged at 0 ms and returns at 12 ms. In the other, thread A's retry is challenged at 0 ms, thread B's retry arrives at 12 ms, and A is slow to return. The gateway sees the same bytes at the same times until A returns, which may be as late as one likes. The first must apply, and the second must not. Holding every relisting would only move the limit, so twins that had not both applied, or of which the first takes over 110 ms, stay exposed. So do three twins within 20 ms. A retry ID or a client for each thread avoids it.

## Tests

`test_identical_upserts_resent_by_two_threads`, `TestIdenticalRetriesDoNotPassForEachOther` and `TestATwinThatPassesForAnotherIsFoundOut`.

## Cost

A pymilvus write that was made twice in a row, undone and then made again takes about 120 ms.

## Review

See [the review of the guard](review-of-the-retry-guard.md).
