# Bug 24: a resent delete applied twice after a bulk delete

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A delete of over 224,000 keys came between a delete and its retry, and the retry erased a newer row.

## Cause

Hashes of calls were kept among the tombstones, which a bulk delete clears, and the low-water mark was applied only to inserts.

## Fix

Calls have a table of their own, which a bulk delete does not clear. Its low-water mark applies to every kind of write.

## Tests

`test_resent_delete_that_the_shard_has_forgotten` and `TestTheGuardStopsExactlyWhatWouldUndoALaterWrite`.

## Cost

See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
