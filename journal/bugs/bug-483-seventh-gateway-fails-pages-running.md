# Bug 483: A seventh gateway fails the pages of running iterators

State: open

Found by: an independent test of the log and the gateways (L1).

## How it showed, and its likely cause

- Kind: other promise, with no fault. P137, and docs/compatibility.md ("fails only if every read replica has lost it"). P34 alone covers only gateways that were up at the start. 3 of 3 runs; control 2 of 2.
- A page sent to the new, ready gateway, as a balancer would, is refused as invalid, while the other six hold the snapshot. A sixth gateway forwards it.
- Cause: internal/cluster/serving/read.go, `Host.Read`. A stateless gateway asks only the stream hosts, which have just opened and have no pin.
  The gateways that `followMode` keeps local for the pin are no longer in `otherReplicas()`.
- Fix: on `NotPinned`, also visit the other gateways.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_L1_iterator_goes_on_through_a_gateway_that_has_joined`, expected to fail.
