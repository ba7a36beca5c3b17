# Bug 37: a write that had applied was reported as refused

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A write applied and its reply was lost. Its retry found no leader, and the caller was told `refused`.

## Cause

The outcome described the last attempt, and not the call.

## Fix

A failure that depends on timing is a refusal only if the call had no other attempt. Go numbers its attempts, and a Node retry has an old send time. pymilvus is challenged first, so a new call is still refused. A pymilvus or Node write that is turned away before it is read has an unknown outcome, and keeps code 8 if the cause is overload.

## Tests

`test_applied_write_is_not_reported_as_refused` and `TestOnlyACallWithNoOtherAttemptIsRefused`.

## Cost

A pymilvus refusal comes about 12 ms later, and some writes that did not apply now say `outcome unknown`.

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
