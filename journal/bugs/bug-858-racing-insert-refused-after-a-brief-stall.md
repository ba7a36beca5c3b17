# Bug 858: An insert that only races a delete is refused after its gateway stalls for 40 ms

State: fixed

Found by: one failure of `TestDeleteByFilterUnderUpserts`.

## How it showed

An insert was refused as delayed, while a delete of its key was still under way. Beside 30 busy loops on three cores, 3 of 16 runs failed so.

## Cause

Since the fixes of bugs 642 and 751, a gateway that cannot be sure of its lease lets any delete stop an insert that has stalled. Those bugs need a delete that was acknowledged meanwhile.
In the refusals that we traced, the delete had not yet returned. Only the shard's leader knows that.

## Fix

Such an insert is marked `Lapsed` in place of `Strict`, once the cluster has the version `Fenced`. Within the usual 200 ms, it may follow a delete that the leader has yet to acknowledge.
The leader's table has only a key's last delete. So the insert is still strict if there has been an election since it was sent, or if any delete was acknowledged without its gateway.

Dating the insert by its client's clock, and not by the start of the stall, was rejected: an error in that clock would hide a stall. Clusters with stateless gateways are unchanged.

## Tests

`TestALapsedInsertRacesOnlyUnacknowledgedDeletes`. The test that found it is unchanged, and passed 40 of 40 runs beside the same loops.

## Cost

One flag in a write's guard. A stalled insert is still refused if the delete is acknowledged first, or after 200 ms.
