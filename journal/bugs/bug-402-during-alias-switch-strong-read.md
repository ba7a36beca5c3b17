# Bug 402: During an alias switch, a strong read can return a taken-down row

State: fixed

Found by: an independent test of a marketplace's work (M1).

## How it showed

During a switch, one gateway acknowledged a takedown in the new collection, and another then returned the row from the old one. It took no fault, only a store whose requests take 30 ms.

## Cause

The move was published, and used at once, before the old holder was fenced.

## Fix

[A change takes effect at one moment](../cluster/one-moment.md). No gateway uses a moved name until its last holder is fenced. This holds once the cluster's version is 34.

## Tests

`test_M1_takedown_during_a_switch` and `test_switch_whose_caller_fails_half_way`.

## Cost

A switch, a rename or a drop of an alias writes the catalog once more. Calls under the name wait for one fence, which takes a lease's length if some gateway is paused.
