# Bug 322: a stateless gateway could refuse a new collection's first write after 5 s

State: fixed

Found by: an independent review, which ran the SDK tests with stateless gateways.

## How it showed

An insert just after a create waited about 5 s. It was then refused because its shard had "no leader that this gateway can reach". This happened once, on overloaded cores.

## Cause

This is from reading the code. The first copy went to a replica that had not yet heard the shard's clock, so it had no expiry for that shard. The gateway turned to a fitter replica before the first had refused.
While a copy is in doubt the expiries are kept as they are, so every later copy lacked that one too, and was refused.

## Fix

A [later copy](../../internal/cluster/shardclient/forward.go) gains the expiries that were missing. That is safe because no part of a copy applies if it lacks one that it needs.

## Tests

`TestALaterCopyKeepsTheKnownExpiriesAndGainsTheOthers`.

## Cost

None.
