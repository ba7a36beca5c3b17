# Bug 54: counts took 3 to 7 s behind a bulk delete

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Three million keys were deleted while the index node was paused. Every bounded count then took seconds, against promise 9.

## Cause

Each count sent every unsealed key to every query node, which looked them all up again. An earlier special case listed the
sealed rows instead, but only for collections of fewer than 16,384 rows.

## Fix

That of [bug 53](bug-053-mask-memory.md): a query node looks up each unsealed key once for each view and gateway, and not
once for each read. The special case is gone.

The first count after the delete still pays for the lookups, in proportion to the backlog. Nothing yet bounds a backlog of
deletes; that is bug 55.

## Tests

`test_count_behind_a_bulk_delete`, and `TestNamedChangesAreFetchedOnceAndHideTheirRows`, which counts the pages fetched.

## Cost

As for bug 53.

## Review

See [the review of masks, ports and callers](../reviews/review-of-masks-and-callers.md).
