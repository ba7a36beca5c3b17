# Bug 138: a retry that is older than the guard assumes undoes a takedown

State: fixed

Found by: the independent [review of the retry guard](../reviews/review-of-the-retry-guard.md).

## How it showed

This is what is left of [bug 33](bug-033-slow-retry.md). An independent review showed two cases.

- A call with no timeout is resent over an hour after a takedown that the shard has forgotten. The row comes back.
- A pymilvus insert with a timeout of 3 s applied, its row was taken down, and its reply was lost. The client stalled for 20 s before it resent the insert, and the row came back.

## Cause

Nothing dates a pymilvus or Go call, so the gateway assumed an age: an hour, or else the timeout and 15 s. The synchronous pymilvus client checks its timeout before
it sleeps and not after, so a process that is paused in that sleep resends the call at any age.

## Fix

Every pymilvus call and every Go retry may now be of any age, and is checked against the whole [record of last writes](../log/record-of-last-writes.md). If that cannot be read, a low-water mark counts however old it is.
The assumed age matters only for [a gap](../log/record-of-last-writes.md#what-remains) in the record, as for writes from before this version.

A stalled client could resend a drop in the same way, so a drop with a timeout is now tested like one with none. A retry ID, which spares it the test, now makes it apply once.

## Tests

`TestARetryOverAnHourAfterAForgottenTakedown`, `test_retry_by_a_client_that_stalled`, `TestWhatTheTablesHaveForgottenIsStillKnownKeyByKey`, `TestAnOldDeleteDoesNotCountOnceItsKeyIsWrittenAgain`,
`TestAGapInTheRecordCountsWhileACallIsLikelyToBeOlder`, `TestAPymilvusDropWithNoTimeoutMayBeOfAnyAge` and `TestARemovalWithARetryIDAppliesOnce`.

## Cost

A pymilvus call that lists a deleted key again is challenged however old the delete is, and with a timeout too. It fails if it cannot answer, or if it really is a retry.
The record has [costs of its own](../log/record-of-last-writes.md#what-it-costs).

## Review

See the [independent review](../log/record-of-last-writes.md#review) of this fix.
