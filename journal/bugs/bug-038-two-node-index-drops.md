# Bug 38: two Node `dropIndex` calls at once both succeeded, and one index stayed

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

`Promise.all([dropIndex(a), dropIndex(b)])` returned success twice, and dropped one index.

## Cause

A Node call was recognised by its identifier and send time, which all the calls of one millisecond share. The second call passed for a retry of the first.

## Fix

The idempotency key of a drop or a release includes a hash of the request, as that of a write does.

## Tests

`TestOneNodeCallIsNotTakenForAnother` and `test_node_drops_two_indexes_at_once`.

## Cost

None.

## Review

See the [review of the fixes for clocks, drops and retry IDs](../reviews/review-of-clocks-and-drops.md).
