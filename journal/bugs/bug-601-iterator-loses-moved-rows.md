# Bug 601: An iterator loses rows that left a partition before its drop

State: fixed

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

After a first page, 30 rows were moved to another partition, and their old one was dropped. Query and search iterators ended after 10 rows, with no error. 9c5d3a5 gives all 30.

## Cause

A later page hid the old versions in its snapshot by their partition, as expiry did in bug 446. The catalog lists a dropped partition until the next background purge, after the drop has returned.

## Fix

A later page judges a key's partition only by its newest version, in the Strong read that judges its expiry. That read now runs whenever the collection hides rows, with or without a TTL.

## Tests

`test_iterator_keeps_rows_that_left_a_partition_before_its_drop`, and `test_iterator_passes_over_dropped_rows_and_keeps_moved_ones`.

## Cost

While a dropped partition is listed, each later page takes a read by keys. A page that must pass over more than 65,536 dropped rows fails until they are deleted, and can be asked for again.
By the code, an iterator that begins during a drop can show a dropped version, if its key is listed anew before the drop deletes it.
