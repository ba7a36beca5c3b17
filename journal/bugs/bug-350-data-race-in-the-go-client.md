# Bug 350: the Go client had a data race when opening a collection was slow

State: fixed

Found by: the race detector, on a CI machine that stalled. It had passed every run on a quiet one.

## How it showed

One report failed 19 tests in `test/operations`, which run side by side. Three copies of that package on busy cores each showed it again. No answer was wrong.

## Cause

A call that is unanswered after 200 ms starts a probe, which reads the call's context. `DescribeCollection` assigned to that variable after setting the probe's timer.

## Fix

The context is complete before the timer is set. We also searched every Go file for a variable that is assigned after a goroutine or a timer has captured it. The two others that we found are assigned after a wait.

## Tests

`TestOpeningFailsOverFromASilentGateway`, under the race detector.
