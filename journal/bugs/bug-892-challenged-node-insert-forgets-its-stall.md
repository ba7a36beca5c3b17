# Bug 892: A stalled insert of the Node SDK undoes a delete if its client's earlier calls were slow to arrive

State: fixed

Found by: a run of `make test` on two cores.

## How it showed

`TestBriefStallsUndoNoDeleteAndStopNoRelisting/node` said "after an insert that stalled until 0s after a delete there are 1 rows, want 0". With three copies on each two cores, 10 of 72 runs failed so.

## Cause

The shard stopped the first attempt, and the gateway challenged it. The second was dated only by its send time, against a clock that is measured by the client's quickest call.
If that call took 60 ms to arrive, the insert was dated 60 ms late, and so after the delete. The fix of 855 had missed the Node SDK's path.

## Fix

The second attempt is dated back towards the time in the challenge's record, by at most 200 ms. The bound spares a relisting that follows its takedown within one long pause.
A first try bounded it at 40 ms, and 10 of 72 runs still failed.

## Tests

The test that found it passed 72 of 72 runs under the same crowding. No deterministic test shows it.

## Cost

A Node relisting can be refused if it follows its takedown by under 200 ms, within one stall of its gateway. A client whose every call took over 200 ms to arrive is still dated late.
