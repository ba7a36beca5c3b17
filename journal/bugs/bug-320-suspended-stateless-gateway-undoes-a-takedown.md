# Bug 320: an insert that a suspended stateless gateway held could undo a takedown

State: fixed

Found by: an independent review, by reading. The simulator confirmed it.

## How it showed

A stateless gateway's machine was suspended between two copies of an insert, and the row was deleted through another gateway. On waking, the gateway forwarded the insert as if it had just arrived, and the row came back.
A call that carries its own send time, as pymilvus's do, has a second guard.

## Cause

The gateway dates a call by counting back from its latest reading of the replica's clock. It counted on its own monotonic clock, which stands still during a suspension.
A gateway with a replica of its own sees the logs' clocks leap, and counts from before the leap. Nothing did that for the extra hop.

A suspended replica had the same fault the other way round. The gateway took its clock to have kept running, so a copy that arrived just after it woke was dated after the suspension.

## Fix

The gateway [adds](../../internal/cluster/shardclient/forward.go) to a write's ages any suspension between the call and the reading. It also sends the reading, and a replica that has been suspended since then dates the call no later than that.

Watching each replica's clock for leaps was rejected. A gateway forgets a replica when a poll fails, which is likely just after a suspension.

## Tests

The simulator's story `stateless-suspended.txt`, with a planted bug, and `TestAForwardedWriteIsDatedBeforeItsReplicasSuspension`.

## Cost

A few bytes in each forwarded write. A step of a gateway's wall clock counts as a suspension, so an insert that is being forwarded again at that moment is refused if its key was deleted within the step's length.
