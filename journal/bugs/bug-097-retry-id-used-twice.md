# Bug 97: a second write with the same retry ID was acknowledged and not applied

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

An application passed one retry ID to two calls. The second, even a delete, succeeded and did nothing.

## Cause

The shard knew a write by its ID alone.

## Fix

The gateway mixes a hash of the request into the ID, so only the same write counts as a repeat.

## Tests

`test_retry_id_that_is_used_for_another_write` and `TestRetryMetadata`.

## Cost

A hash of each such request; not measured. An application that resends a write must send the same rows, in the same order.

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
