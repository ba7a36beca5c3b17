# Bug 760: A held row of a dropped partition comes back

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

A restored collection holds a row of a partition. The partition is dropped, and then the collection. A second restore with `--ignore-deletes-in staging` brings the row back, and exits with 0.
A release does the same in a restored successor, to which the drop was forwarded. After a delete by filter of the whole partition, the row stays out in both (bugs 624 and 671).

## Cause

A drop of a partition stored no filter, in its own collection or in a successor.

## Fix

It stores one as a delete by filter does: for the partition, and for a restored successor's partition of the same name.
Both are stored before the catalog has the drop, since that finishes even if the gateway stops. They are stored outside the edit of the catalog, which would lose every race if it waited for them. No test stops the gateway there. The purge stores the collection's own again, for a drop that an older gateway began.

## Tests

`test_held_row_of_a_dropped_partition_stays_out`.

## Cost

Such a drop waits for the store, for up to a second for each lately restored end.
A drop whose write of the catalog fails still keeps the partition's held rows from being released.
