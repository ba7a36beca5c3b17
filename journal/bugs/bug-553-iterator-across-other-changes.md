# Bug 553: iterators still end silently or misread after some changes of definition

State: open

Found by: an independent test of the clients.

## How it showed

pymilvus's query and search iterators gave 3 of 10 rows and no error once the time zone changed, a partition was released, or the partition that they named was made again. With the output `*`, a dynamic field's values became null once it was declared.

Since the fix of bug 411, an iterator also fails if a new field merely has the name of a string in its filter.

## Likely cause

`redefinedAt` knows nothing of the zone, partitions or `*`, and takes every word of the filter for a field.

## Tests

`test_iterator_across_other_changes_of_definition`.
