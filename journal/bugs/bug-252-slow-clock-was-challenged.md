# Bug 252: a client with a slow clock had its new calls challenged, and some failed

State: fixed

Found by: an independent tester of the fixes of bugs 202 to 208.

## How it showed

There was no fault or delay. A Node client whose clock was 2 s slow, and whose retries were turned off, had all 120 of its takedowns of recently written keys fail. A Go SDK client with a retry ID and a clock 1 s slow could not list a key again.
New pymilvus takedowns with a retry ID and `_async=True` failed too. The fix of [bug 208](bug-208-stuck-attempt-of-a-failed-call.md) caused these, and no release had them.

## Cause

That fix challenged any call that might be late, and a call by a slow clock always might. The Go call's answer then counted as a retry with an undated ID, which is stopped.

## Fix

Only lateness by the client's measured clock calls for that challenge. A link that has been slow since before the client connected looks like a slow clock, so its calls again have only 25 ms in which to hang up.

## Tests

`test_node_client_with_a_slow_clock_and_no_retries` and `test_async_takedown_with_a_retry_id_and_a_slow_clock`. The Go case has no test in the project.

## Cost

See [bug 265](bug-265-async-takedown-after-a-clock-step.md).

## Review

An independent tester found that this reopened bug 208 for the second of two equally late calls, which the gateway takes for a clock step. Such lateness counts again: `test_second_stuck_call_with_a_retry_id`.
So after a client's clock is set back, a conflicting call with a retry ID is challenged, and fails with `_async=True`.
