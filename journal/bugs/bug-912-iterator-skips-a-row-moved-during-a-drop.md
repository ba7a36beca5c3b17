# Bug 912: An iterator skips a row that left a partition as its drop began

State: open

Found by: an independent test of the fixes of later switches and iterators.

## How it showed

A drop of a partition was waiting for a slow store. An iterator began, and a row was then moved out of the partition. It was live throughout, but the iterator ended without it, and with no error.
That breaks P34. The row was returned before the fix of bug 869, whose entry lists this as a cost.

## Likely cause

`dateDrop` takes its timestamp before the catalog changes. The rows still show for as long as that change takes, but `UndroppedAt` hides them from every snapshot after the timestamp.

## Tests

`test_iterator_keeps_a_row_that_left_a_partition_as_its_drop_began`, which is expected to fail, and its control.
