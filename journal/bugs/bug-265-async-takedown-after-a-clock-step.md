# Bug 265: after a client's clock is set back, its takedowns with a retry ID and `_async=True` can fail

State: open

Found by: an independent tester of the fix of bug 252.

## How it showed

A pymilvus client's clock was set back by 1 s. All 12 of its takedowns of rows that had been written half a second before then failed, with an error. They succeed at b67bba4.

## Cause

A clock that is set back looks like a link that has become slow, so by the fix of [bug 208](bug-208-stuck-attempt-of-a-failed-call.md) a conflicting call is challenged. An `_async=True` call cannot answer.

## Fix

Leaving such lateness out was tried, and let a stuck call erase a later row, as [bug 252](bug-252-slow-clock-was-challenged.md) records. A takedown that fails with an error was judged the lesser harm.
It affects only a row that was written within the length of the step. Repeat the call after that time, or connect again.

No server can be right in both of these histories, which send the same bytes at the same times. `_async=True` makes the first answer final.

| | What happened | What is right |
|---|---|---|
| A | The clock is set back by 1 s. A row is listed at 10.5 s. A delete is sent at 11 s, states 10 s, and arrives at once | The row goes |
| B | The clock is right. A delete is sent at 10 s, and a proxy fails the call but keeps the request. The caller lists the row at 10.5 s. The delete arrives at 11 s | The row stays |

## Tests

`test_async_takedown_with_a_retry_id_after_a_clock_step` is expected to fail.

## Cost

None.
