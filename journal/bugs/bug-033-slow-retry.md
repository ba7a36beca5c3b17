# Bug 33: a retry after five minutes undid a takedown

State: fixed, in part as [bug 138](bug-138-retry-older-than-assumed.md)

Found by: the independent review of 624ed7e.

## How it showed

A proxy sat on a reply for 305 s. pymilvus then resent the insert, and the row came back. For Go the limit was two minutes.

## Cause

A retry was checked only against a fixed window.

## Fix

A call that nothing dates is checked against all that the shard remembers. Since bug 138 was fixed, that includes a durable record of all its deletes and calls.

That hour is still a limit: a retry that comes over an hour after a takedown which the shard has forgotten applies. Without it, every pymilvus write with no timeout would be challenged for ever after one restart, and those that cannot answer would always fail. A retry ID removes the limit, and so does a timeout unless the client stalls.

## Tests

`test_slow_resent_insert_five_minutes_after_takedown`, and "a retry of any age" in `TestTheGuardStopsExactlyWhatWouldUndoALaterWrite`.

## Cost

See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
