# Bug 25: a resent delete erased a row inserted while it was being judged

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The gateway read that a resent delete's rows were gone and repeated it. A row inserted after the read was erased.

## Cause

The check and the delete were separate steps.

## Fix

The leader decides whether a repeated delete by keys is harmless in the step that applies it. Where a read still decides, as for a filter, the gateway deletes nothing and only waits for the earlier delete to reach every gateway.

## Tests

`test_resent_delete_racing_a_new_insert` and `TestAResentDeleteWhoseRowsAreGoneDeletesNothing`.

## Cost

See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
