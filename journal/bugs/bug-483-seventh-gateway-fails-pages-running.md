# Bug 483: A seventh gateway fails the pages of running iterators

State: fixed

Found by: an independent test of the log and the gateways (L1).

## How it showed, and its cause

- Kind: other promise, with no fault. P137, and docs/compatibility.md ("fails only if every read replica has lost it"). P34 alone covers only gateways that were up at the start. 3 of 3 runs; control 2 of 2.
- A page sent to the new, ready gateway, as a balancer would, is refused as invalid, while the other six hold the snapshot. A sixth gateway forwards it.
- Cause: internal/cluster/serving/read.go, `Host.Read`. A stateless gateway asks only the stream hosts, which have just opened and have no pin.
  The gateways that `followMode` keeps local for the pin are no longer in `otherReplicas()`.

## Fix

A gateway that cannot serve a page asks every live gateway and stream node whether it has the pin, whatever the layout says, and forwards the page to one that has.
The question is a new message, since a poll would start replicas on every node. So the fix applies from the cluster version `Fenced`.

## Tests

`test_L1_iterator_goes_on_through_a_gateway_that_has_joined`.

## Cost

Such a page costs a small call to each of those nodes. If one is silent it waits 250 ms longer, or 2 s if no other has the pin.
