# Bug 23: deletes that timed out at a paused gateway erased newer rows

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Deletes waited in a paused gateway's sockets after their callers had left. The keys were inserted again, and the gateway woke and deleted them.

## Cause

A delete was stopped only if the same delete had applied before.

## Fix

A delete that may be late is stopped if one of its keys has been inserted since, and a late delete by filter always is. It goes on if its SDK answers a challenge, or, for other clients, if the caller has not hung up 25 ms later and its timeout has not passed.

## Tests

`test_abandoned_delete_from_paused_gateway` and `TestTheGuardStopsExactlyWhatWouldUndoALaterWrite`.

## Cost

See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
