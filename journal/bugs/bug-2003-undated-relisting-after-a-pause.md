# Bug 2003: For a second after a pause, a relisting with no send time was stopped by its own takedown

State: fixed

Found by: `test_retry_ids_bind_an_older_pymilvus[2.4.15-repeated-delete]` and a REST relisting, while cores were taken away. It was the second cause behind [bug 2000](bug-2000-a-gateways-stall-lost-a-challenges-count.md)'s symptom.

## How it showed

A gateway paused for 200 ms. pymilvus 2.4 then listed a row, deleted it and listed it again, each with a new retry ID. The last call passed its challenge and was stopped all the same.

## Cause

That SDK gives no send time, so for a second each of its calls was dated from the start of the pause. The delete had applied since then.
A REST call was dated by its connection, but up to 20 ms early, and from the first pause of that second even if it was sent after it.

## Fix

- A call cannot have been sent before its retry ID was made, even if the ID is left over from an earlier call.
- Only the pauses that ended after that, or after a REST connection's last reply, [count](../../internal/api/milvus/sdkretry/pause.go). If there are none, the call is as new as its arrival.
- A delete that ends just after a stall has its reply [held for 25 ms](../../internal/api/milvus/stall.go), so that the next call is seen to follow the stall.

A gRPC call with neither a send time nor a retry ID is still dated from the pause. It fails with a clear error.
We weighed taking an earlier reply on its connection as proof that it is later. A proxy's connection can have a backlog behind that reply, so this could undo a takedown.
The kernel's time of receipt would date a REST call exactly, but needs a wrapper on every connection.

## Tests

`TestACallWaitedOnlyForThePausesSinceItCanHaveBeenSent` and `TestADeleteThatEndsAStallIsHeld`.

## Cost

25 ms for a delete that ends within 50 ms after its gateway has stalled.
