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

## Tests

`test_async_takedown_with_a_retry_id_after_a_clock_step` is expected to fail.

## Cost

None.
