# Bug 119: an iterator failed when the coordinator's clock was a minute ahead

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The files of an iterator's view were deleted while it was still reading them.

## Cause

A hold's name had its expiry by the writer's wall clock, and the coordinator compared that with its own.

## Fix

A [hold](../../internal/storage/view/hold.go) now states how long it lasts, and the coordinator counts that on its monotonic clock from when it first sees the hold. A backup's holds do the same.

## Tests

`TestAHoldLastsItsTermWhateverItsWritersClockSays` and `test_iterator_when_the_coordinators_clock_is_ahead`.

## Cost

A hold's name has a new suffix, and one without it expires as before. A hold can outlast its term by a round of deletions, and a new coordinator counts it afresh.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
