# Bug 601: An iterator loses rows that left a partition before its drop

State: open

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

After a first page, 30 rows were moved to another partition, and their old one was dropped. Query and search iterators ended after 10 rows, with no error. 9c5d3a5 gives all 30.

## Likely cause

A later page applies `Undropped` to the old versions in its snapshot, as expiry did in bug 446. The catalog now lists a dropped partition until the next background purge, after the drop has returned.

## Tests

`test_iterator_keeps_rows_that_left_a_partition_before_its_drop`.
