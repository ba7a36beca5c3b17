# Bug 1102: An import into a name's former holder, and a switch back, undo a takedown

State: fixed

Found by: reading, while tracing a find of [the model of takedowns](../testing/a-model-of-takedowns.md), before the release.

## How it showed

Export `v0` through its alias, and take a row down. Switch the alias to `v1` and then to `v2`. Import the export into `v1`, and switch back to it. The row was back.

## Cause

A move checks only the takedowns since its target last had the name. An import read only those under the names that its target has now. Neither covered a former name's earlier holders.

## Fix

An import also reads those, up to the time at which its target gave up the name.
Two versions that compared the data's time with that of the move failed one run in 50 and one in 40. A move's times are in the logs of the collection that leaves, and lag if those are idle. No such time is used now.

## Tests

`test_import_into_a_former_holder_that_then_takes_its_name_back`.
