# Bug 208: a stuck attempt of a Node call, or of one with a retry ID, replaced a write made after the call had failed

State: fixed

Found by: an independent tester of the clients.

## How it showed

A load balancer kept an upsert, dropped its client and took no new connections. The SDK's retries ran out, and the call failed. Another upsert of the row was acknowledged. The first attempt then arrived and replaced it.

## Cause

A late Node attempt was not challenged until its timeout, which is 24 hours for an upsert, but the SDK gives up after four attempts and 140 ms. A call with a retry ID was never challenged. Both had only 25 ms in which to hang up.

## Fix

A Node attempt that conflicts is challenged if it is over 135 ms late, and another that arrives within the SDK's shortest sleep is not taken for the answer.
A stock SDK's attempt with a retry ID is challenged if it is over 200 ms late. Other callers cannot be challenged, and still have the 25 ms.

## Tests

`test_stuck_attempt_of_a_call_that_gave_up`. The unit test `TestANodeRequestThatIsAsLateAsTheLastIsStillLate` now sleeps between its attempts as the SDK does, and its assertion is unchanged.

## Cost

Such a call uses one more of Node's four attempts, and fails with an unknown outcome if that was its last. One with a retry ID and `_async=True` fails if it is that late and one of its keys has changed meanwhile.
