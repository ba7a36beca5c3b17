# Bug 760: A held row of a dropped partition comes back

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

A restored collection holds a row of a partition. The partition is dropped, and then the collection. A second restore with `--ignore-deletes-in staging` brings the row back, and exits with 0.
A release does the same in a restored successor, to which the drop was forwarded. After a delete by filter of the whole partition, the row stays out in both (bugs 624 and 671).

## Likely cause

A drop of a partition stores no filter, in its own collection or in a successor.

## Tests

`test_held_row_of_a_dropped_partition_stays_out`.
