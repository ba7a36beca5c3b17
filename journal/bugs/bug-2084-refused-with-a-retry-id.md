# Bug 2084: A write with a retry ID was called refused after it had applied

State: fixed

Found by: an independent test of the clients (C2).

## How it showed

A write applied and its reply was lost. The SDK's resend met an outage, and pymilvus, Java and the Go SDK reported `refused: unavailable`.

## Cause

A call with a retry ID needs no guard against its own resends, so it was not marked as possibly resent. The code that chose the outcome took that mark for the fact.

## Fix

See [the design](../api/one-outcome.md).

## Tests

`TestACallWithARetryIDIsRefusedOnlyAtItsFirstAttempt`.

## Cost

A first attempt by pymilvus or Java that is sent 10 ms or more after its ID was made says "outcome unknown" in an outage.
