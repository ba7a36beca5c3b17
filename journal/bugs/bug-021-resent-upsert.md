# Bug 21: a resent upsert overwrote a later one

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

An upsert applied and its connection broke. Another client changed the price, and pymilvus or the Go SDK resent the first upsert, which replaced it.

## Cause

The shard remembered only deletes, and recorded no hash of an insert that had keys.

## Fix

The log records a hash of every call that has no ID, and when each key was last inserted. A call that may be a repeat is stopped if the same call has applied and one of its keys has changed since. See [the rules](../api/what-clients-send.md).

## Tests

`test_resent_upsert_spares_a_later_upsert`, `lostUpsertReplyAndALaterUpsert` in `TestRetriesDoNotUndoLaterWrites` for every SDK, and `TestTheGuardStopsExactlyWhatWouldUndoALaterWrite`.

## Cost

See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
