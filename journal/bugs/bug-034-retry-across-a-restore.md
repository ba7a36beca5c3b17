# Bug 34: a retry undid a takedown across a drop and a restore

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A row was taken down, and its collection was dropped and restored. pymilvus resent the row's insert, and it came back.

## Cause

The new log had no tombstones, and no low-water mark to say so.

## Fix

A log records when it began. In a restored collection that is the low-water mark of all its tables.

## Tests

`test_resent_insert_into_a_restored_collection` and `TestTheGuardStopsExactlyWhatWouldUndoALaterWrite`.

## Cost

For an hour after a restore, every pymilvus write with no timeout is challenged. See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
