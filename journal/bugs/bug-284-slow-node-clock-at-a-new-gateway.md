# Bug 284: a Node client with a slow clock had a new insert refused by a gateway that had not seen it

State: fixed

Found by: `make test` in a fresh clone on a busy machine.

## How it showed

In `TestRetriesDoNotUndoLaterWrites/node_slow` the client's clock is an hour slow. Its connection broke, it moved to the other gateway, and its next, new insert of a deleted key was stopped as a retry.

## Cause

An identifier carried the offset of its client's clock only modulo 15 minutes, because pymilvus connects with a local time in an unnamed zone. So another gateway could not tell
a clock that is an hour slow from a call that is an hour old. It assumed the old call, unless a request seemed to arrive within 20 ms of its sending. On an idle machine one always does.

The same guess was unsafe the other way: a retry that was a whole number of quarter hours old, to within 20 ms, passed for new.

## Fix

Node connects with Unix time, so its identifier now carries the offset modulo 12 days, and the guess is gone. Widening the 20 ms would have made the test pass and the unsafe case likelier.

## Tests

`TestAGatewayThatHasNotSeenANodeClientKnowsTheAgeOfItsCall` has both directions, on a fake clock. The original run's logs were not kept, so the cause was found by reading.

## Cost

A Node identifier has 14 random bits instead of 24. Two clients that share one have the same offset, so sharing its record misdates neither. Their identical calls in one millisecond would count as one.
