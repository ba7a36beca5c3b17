# Bug 581: The switch of a second alias revives an acknowledged takedown

State: fixed

Found by: an independent test of the fixes of a change of model and of import.

## How it showed

The old collection has the aliases `c` and `canary`, and `canary` is switched first. A delete by filter through `c` loses its gateway before the forward. Its repeat finds no row, and is acknowledged. The row still shows under `canary`, and shows under `c` again once that is switched.

Promises broken: P127, P201.

## Cause

Forwarding second relies on the switch to make up for a lost forward, but `AwaitsSwitchTo` is false once any name has passed. 9c5d3a5 forwarded such a delete first.

## Fix

While the old collection has any alias, a delete by filter ends by deleting the successor's matching rows whose keys it has taken down.

## Tests

`test_takedown_that_was_repeated_holds_at_the_switch_of_every_alias`.
