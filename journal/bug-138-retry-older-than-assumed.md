# Bug 138: a retry that is older than the guard assumes undoes a takedown

State: open

## How it showed

This is what is left of [bug 33](bug-033-slow-retry.md). An independent review showed two cases.

- A call with no timeout is resent over an hour after a takedown that the shard has forgotten. The row comes back.
- A pymilvus insert with a timeout of 3 s applied, its row was taken down, and its reply was lost. The client stalled for 20 s before it resent the insert, and the row came back.

## Cause

Nothing dates a pymilvus or Go call, so the gateway assumes an age: an hour, or else the timeout and 15 s. The synchronous pymilvus client checks its timeout before
it sleeps and not after, so a process that is paused in that sleep resends the call at any age.

## Fix

None, and none was tried. Counting every low-water mark for ever would close the first case, and treating a call with a timeout like one with none would reduce the second to the first.
Each is a change of one line, and each makes more honest calls fail ([bug 137](bug-137-honest-calls-fail-the-challenge.md)). Closing both bugs needs
a durable record of every deleted key. A retry ID avoids both today.

## Tests

`TestARetryOverAnHourAfterAForgottenTakedown` and `test_retry_by_a_client_that_stalled` are expected to fail.

## Cost

None.
