# Bug 2020: The slow log gives a wait for query nodes as "rest of the read"

State: fixed

Found by: an independent review of CI's chance failures.

## How it showed

A search timed out on query nodes that were silent. In 25 of 28 runs, about 490 ms of that wait was logged as "rest of the read". No answer was wrong.

## Cause

A read tries each view that the gateway holds, and `Collection.answer` returned only the timing of the last try.
A search's first attempt is made before that, without a goroutine. Its timing was returned only if its view was tried again, which a view that had been released meanwhile never was.
The review had tried summing over the views, which misses that second case.

## Fix

[`answer`](../../internal/cluster/serving/read.go) begins with the first attempt's timing, and adds each further try. A read that a stateless gateway forwards after trying it also keeps the time of that try.

## Tests

`TestAFirstAttemptIsTimedOnceWhetherOrNotItsViewIsStillHeld`, and the count of rounds in `TestAReadDoesNotFallBackOnAReleasedView`. Both fail without the fix. The forwarded case has no test.

## Cost

None that we measured. A search that succeeds at its first attempt does not reach this code.
