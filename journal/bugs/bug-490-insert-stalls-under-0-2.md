# Bug 490: An insert that stalls for under 0.2 s in a stateless gateway can undo a later delete

State: fixed

Found by: an independent reading of the project's records (K6, K58).

## How it showed

`TestPausedGatewayDoesNotUndoDeletes` failed with stateless gateways, and ran only in the other layout. Inserts waited in a stopped gateway while their keys were deleted, and then applied.

## Cause

For 200 ms an insert counts as racing any delete. Only a gateway's lease kept a delete from being acknowledged during a shorter stall, and a stateless gateway has none.
Waits for pacing, a throttled or busy shard, or a full window had the same effect in both layouts.

## Fix

An insert that has stalled is stopped by any delete since it was sent. In a cluster with a stateless gateway, a delete's reply also outlasts any stall that is too short to notice. See [the design](../api/stalled-inserts.md).

## Tests

`TestPausedGatewayDoesNotUndoDeletes` runs in both layouts. `TestBriefStallsUndoNoDeleteAndStopNoRelisting` tries three lengths of stall with four SDKs: on 9c5d3a5, 11 of the 12 undid the delete.
It leaves out Java, whose insert was never sent while the gateway was stopped. `TestAnInsertThatIsHeldUpRacesNoDelete` and `TestAPacedInsertRacesNoDelete` cover the other causes.

## Cost

- In a cluster with a stateless gateway, each delete's reply comes 50 ms later. The rows go as soon as before.
- A stalled insert is refused if one of its keys is deleted meanwhile, as it already was after 200 ms.
- A stalled relisting that must answer a challenge takes up to 0.2 s longer.
- A relisting can be refused if both it and its takedown fall within one stall of its gateway.
