# Bug 27: a first attempt arrived after its own retry and a takedown

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

An insert took 170 ms to reach its shard. Its retry through another gateway, and then a takedown, were acknowledged first. The row came back.

## Cause

A write under 200 ms old was not checked at all.

## Fix

However young a write is, it is stopped if the same call has applied since it was sent, and one of its keys has changed after that.

## Tests

`test_first_attempt_overtaken_by_its_retry` and `TestTheGuardStopsExactlyWhatWouldUndoALaterWrite`.

## Cost

See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
