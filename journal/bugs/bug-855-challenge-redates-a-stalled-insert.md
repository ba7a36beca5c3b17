# Bug 855: A stalled insert undoes a delete if its answer to the challenge is slow to arrive

State: fixed

Found by: one failure of `TestBriefStallsUndoNoDeleteAndStopNoRelisting/pymilvus`.

## How it showed

An insert waited in a stopped gateway while its key was deleted, and then brought the row back. Beside busy loops, 10 of 48 runs failed so.

## Cause

The shard stopped the first attempt, and the gateway challenged it. It then dated the call from the second attempt's arrival, less the difference of the two send times.
That counted up to 20 ms of transit as none. In one trace the second attempt took 14 ms, so an insert that was sent 4 ms before the delete arrived was dated 10 ms after.

## Fix

The challenge's record keeps the start of the stall. Only the round trip can date the call later than that, or than its first arrival: the second attempt cannot have been sent before the answer and the SDK's sleep.

Keeping the start of the stall whatever the round trip shows would be simpler, but would refuse every relisting whose takedown fell in the same stall.

## Tests

`TestAChallengeKeepsTheDateOfAStalledInsert` has the times of that trace. The test that found it passed 40 of 40 runs beside the busy loops, once it also waited for its gateway to stop.

## Cost

A stalled call is dated early by as much as its client overslept. A relisting that follows its takedown by less than that, within one stall, is refused.
