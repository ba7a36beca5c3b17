# Bug 912: An iterator skips a row that left a partition as its drop began

State: fixed

Found by: an independent test of the fixes of later switches and iterators.

## How it showed

A drop of a partition was waiting for a slow store. An iterator began, and a row was then moved out of the partition. It was live throughout, but the iterator ended without it, and with no error.
That breaks P34. The row was returned before the fix of bug 869.

## Cause

A drop took its timestamp before the catalog changed. The rows still showed for as long as that change took, but `UndroppedAt` hid them from every snapshot after the timestamp.

## Fix

The purge dates a drop, after its fence, so no snapshot that showed the rows is later than the date. It does so beside its deletes, which do not wait for the catalog.
Any later purge dates a drop that still has no date.

A first attempt stored the date with `Alter`. That raised `ChangedIn`, so a case of bug 604 saw a call about another partition refused as late.

## Tests

`test_iterator_keeps_a_row_that_left_a_partition_as_its_drop_began`.

## Cost

A drop makes one more change of the catalog, and two more fences. The date now errs on the late side: see the cost of bug 869.
