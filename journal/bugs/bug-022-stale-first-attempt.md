# Bug 22: a stuck first attempt overwrote the next upsert

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

An upsert was stuck in a proxy. The SDK's retry and then a later upsert were acknowledged, and the first attempt arrived last and won.

## Cause

A late attempt was checked only against deletes.

## Fix

An attempt that may be late is checked against every change to its keys. After a conflict it is challenged, and only a caller that is still waiting sends it again.

## Tests

`test_stale_attempt_spares_a_later_upsert` and `TestTheGuardStopsExactlyWhatWouldUndoALaterWrite`.

## Cost

See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
