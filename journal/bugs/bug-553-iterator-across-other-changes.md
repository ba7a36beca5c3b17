# Bug 553: iterators still end silently or misread after some changes of definition

State: fixed

Found by: an independent test of the clients.

## How it showed

pymilvus's query and search iterators gave 3 of 10 rows and no error once the time zone changed, a partition was released, or the partition that they named was made again. With the output `*`, a dynamic field's values became null once it was declared.

Since the fix of bug 411, an iterator also fails if a new field merely has the name of a string in its filter.

## Cause

`redefinedAt` knows nothing of the zone, partitions or `*`, and takes every word of the filter for a field.

## Fix

A change of time zone, and one to the set of loaded partitions, are dated in the definition's notes. The first fails a page whose filter names a Timestamptz, and the second a page that names no partition.
A page that names a partition fails if that is newer than its snapshot. One that returns dynamic fields fails only if a row of it has one that was declared since.
The filter's own lexer now finds its names.

## Tests

`test_iterator_across_other_changes_of_definition` and `TestNamesLeaveOutStringsAndTemplates`.

## Cost

A change of zone also fails an iterator whose times all have offsets. Changes are dated by a gateway's clock, with the gap that bug 411 describes.
