# Bug 867: A released partition shows again after a switch

State: fixed

Found by: a reading of the code, and then reproduced on a real cluster.

## How it showed

A partition was released through the alias during a change of model. Its rows showed again after the switch.

## Cause

`CheckSettingsOf` compared only the partitions' names.

## Fix

The switch is refused while a partition is released in the old collection and would show in the new one. Releasing all of the old collection is a usual way to retire it, so that does not count.

## Tests

`test_switch_keeps_a_partition_released`.

## Cost

Such a switch takes one more call.
