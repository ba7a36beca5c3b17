# Bug 2086: A conditional write by pymilvus 2.4 was called refused after it had applied

State: fixed

Found by: an independent test of the clients (C13).

## How it showed

The resend met its own change, and said `refused: 1 keys have changed`.

## Cause

Conditional writes had their own test for an SDK, which needed an identifier. That release stops sending one once it has a request ID.

## Fix

See [the design](../api/one-outcome.md).

## Tests

`TestAConditionalWriteOfPymilvus24MayHaveChangedItsOwnKeys`.

## Cost

None. A first attempt by a Go SDK now gets an exact outcome, where it got "unknown".
