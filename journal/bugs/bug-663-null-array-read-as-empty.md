# Bug 663: a search by pymilvus 2.5.18 or 2.6.2 gives a null array as an empty one

State: fixed

Found by: an independent test of the clients.

## How it showed

Searches and search iterators returned `[]` for a null Array, with no error. Queries returned `None`.

## Cause

Those releases lose the null as they decode a hit's arrays. `replyType` sends such a column as JSON only to 2.4 (bug 558).

## Fix

In a search, those releases are sent a column of arrays as JSON if it has a null. Their queries are as before.

## Tests

`test_older_pymilvus_reads_a_null_array_in_a_search`.

## Cost

The client parses JSON for such a column.
