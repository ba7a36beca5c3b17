# Bug 2021: A leader that lacks the store keeps its lead, because its heir once stalled

State: fixed

Found by: [the hunt under stalls](../testing/stall-hunt.md), in `test_dead_replica_is_replaced_while_the_leader_lacks_the_store`.

## How it showed

A shard's leader stalled for a moment, and handed over to a faster replica. That one then lost the object store, and the third replica died.
For the 40 s of the test the dead replica was not replaced, so one more failure would have stopped the shard. No answer was wrong.

## Cause

Only a leader with the store can change a log's members, so the coordinator asks one without it to hand over. `Cede` refused any heir that counts as slow.
A replica that has handed over for being slow reports its worst figure for a further minute, so that the lead does not go round and round. It was the only heir.
An heir that really was slow would have been refused for ever.

## Fix

A leader that lacks the store [cedes](../../internal/role/stream/shard/replica.go) to a slow heir too.
We first allowed that only if no faster heir was there. But the coordinator always names the first member that has the store, so it would have gone on naming the slow one.

## Tests

`TestALeaderThatLacksTheStoreCedesToAnHeirThatWasSlow`, in the simulator, fails without the fix. It also requires that a leader with the store still refuses.
On a real cluster we delayed the first leader's links until it handed over, and then played the case. That failed before the fix and passed after it, in one run each.

## Cost

A replica that really is slow may lead while the members change, and calls are slow meanwhile. It then hands over by itself, as any slow leader does.
