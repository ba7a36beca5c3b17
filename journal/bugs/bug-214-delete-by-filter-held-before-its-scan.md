# Bug 214: a delete by filter that was held before its scan erased a row listed after its retry

State: fixed

Found by: an independent tester of the fix of bug 146.

## How it showed

A gateway's link to the store stalled just as a collection was created, so a Go SDK delete by filter waited there for the catalog. Its connection broke, and its retry succeeded through another gateway.
A matching row was then listed, and the first attempt erased it.

## Cause

The attempt looked for identical calls that had ended since its scan was about to begin, and not since it had arrived.

## Fix

The fix of [bug 195](bug-195-quick-retry-of-a-delete-by-filter.md) covers it. An attempt that has no snapshot within 200 ms of its arrival is stopped by any identical call that has ended since that arrival.

## Tests

`test_go_delete_by_filter_that_waited_for_the_catalog`. Its set-up failed once, because the Go SDK's retry counted as late and got an unknown outcome, as any such retry of a delete by filter does if it is over 20 ms on its way.
The test's caller now repeats the delete in that case. Its assertion is unchanged.

## Cost

See bug 195.
