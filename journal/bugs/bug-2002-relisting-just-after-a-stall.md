# Bug 2002: A new listing was refused just after its gateway had stalled

State: fixed

Found by: an independent test of the core (A2). The previous release has the same code.

## How it showed

A gateway stopped briefly while a key was deleted through another. 20 ms after it went on, Tidewater's Go client listed the key again, and was refused as a delayed write, ten times of ten.

## Cause

For 50 ms after a stall, every call was dated from the stall's start, in case it had waited in a socket. Its send time was not consulted.

## Fix

If the client's clock has been measured, a call is [dated no earlier](../../internal/api/milvus/sdkretry/age.go) than its send time.
The measurement may itself have been held up, and would then hide as much of a wait. So the older of that age and the wall clock's counts.

We first allowed 20 ms of jitter, and the test then failed about one run in six under stalls. That dated the call to the moment of waking, and so met [bug 2005](bug-2005-insert-that-waits-for-a-stall-is-dated-early.md).

## Tests

`TestACallThatWasSentAfterAStallDidNotWaitForIt` and `test_relisting_that_is_sent_after_a_gateways_stall`.

## Cost

None.
