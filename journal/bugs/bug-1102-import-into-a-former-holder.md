# Bug 1102: An import into a name's former holder, and a switch back, undo a takedown

State: fixed

Found by: reading, while tracing a find of [the model of takedowns](../testing/a-model-of-takedowns.md), before the release.

## How it showed

Export `v0` through its alias, and take a row down. Switch the alias to `v1` and then to `v2`. Import the export into `v1`, and switch back to it. The row was back.

## Cause

A move checks only the takedowns since its target last had the name. An import read only those under the names that its target has now. Neither covered a former name's earlier holders.

## Fix

An import also reads those, up to the time at which its target gave up the name.

The case with a rename then failed about one run in 35. We twice blamed a move's time, which lags if the log is idle, and took it out of the rule. That changed nothing.
A trace showed an older fault, which also hit names that the target still has. `ServedSince` told who had taken a name by comparing times in two collections' logs.
The next holder's was 17 ms before the drop and 3 ms after the takedown, so the dropped collection seemed to have taken the name only then. It now compares versions of the catalog.

## Tests

`test_import_into_a_former_holder_that_then_takes_its_name_back`, and `TestANameThatPassesAfterADropDoesNotShortenTheDroppedHoldersTenure`.
