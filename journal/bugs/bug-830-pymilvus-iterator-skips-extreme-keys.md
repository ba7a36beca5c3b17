# Bug 830: With no filter, the query iterator of pymilvus's `Collection` skips the empty key and the greatest Int64

State: fixed

Found by: an independent test of the clients.

## How it showed

`Collection.query_iterator()` left out the row with the key `""`, and that with 2^63 - 1. It raised no error. `MilvusClient.query_iterator` of 3.0.5 returns both. The documents name such a fault only for Node.

## Cause

Given no filter, the SDK makes one up: `id != ""`, or `id < 9223372036854775807`.

## Fix

No server can return the row. `query_iterator()` and `query_iterator(expr='id != ""')` send the same bytes, and only the first should have it.
So the first page is refused while that row is live in the partitions that it reads (`checkMadeUpFilter`). The error says to pass `expr=""`, or to put the filter in parentheses.

The iterators of pymilvus 2.4 are no snapshots, and still miss such a row if it is inserted after their first page.

## Tests

`test_pymilvus_iterator_with_no_filter_gives_every_key`, which also follows the error's advice.

## Cost

One more read by key as such an iterator begins. While the row is live, pymilvus 2.4's plain query with that very filter, a limit and no output fields is refused too, since 2.4.15 skips an offset with one.
