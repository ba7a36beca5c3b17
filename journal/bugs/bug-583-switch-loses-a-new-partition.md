# Bug 583: A switch moves rows to the default partition if the new collection lacks theirs

State: fixed

Found by: an independent test of the fixes of a change of model and of import.

## How it showed

The application makes the partition `seller9` through the alias during the backfill, lists a row there and calls the guide's `copy()`. The switch passes, with the row in `_default`. A later `drop_partition` succeeds, and the row still shows.

Promises broken: P127, P132, and the guide's word that the switch compares partitions.

## Cause

`pairOf` leaves such a partition unmapped. `completed` then writes partition 0, and `sameFields` compares nothing.

## Fix

A row differs if the new collection lacks its partition, so the switch is refused. Once the partition exists, a copy with `gte` moves the row there.

## Tests

`test_switch_keeps_the_partition_of_a_row`.
