# Bug 474: After a gateway stalls, new creates, renames and switches are refused as retries

State: fixed

Found by: an independent reading of the project's records (K34).

## How it showed

After a stall, a new create, rename, switch or change of property was refused as a retry.

## Cause

A gateway dates a call from the start of its stall, and a change from when it saw it. So every change of that time seemed to follow the call.

## Fix

A call that only the stall has held up goes ahead, once it is shown to be no retry and its caller is still waiting. It overlaps any change that came after it was sent, so it may follow that change.
A call with an ID (Node's, or a retry ID) takes no challenge. Unless it is marked as a first attempt, one that waited through a stall is still refused if the collection changed during that stall (bug 510).

## Tests

`test_K34_new_call_that_waits_for_a_stalled_gateway` and `test_K34_new_calls_just_after_a_stall`. The tests of names make each call once.

## Cost

A proxy that keeps its connection open after its client has given up hides that. Such a call can then apply as late as the stall was long.
