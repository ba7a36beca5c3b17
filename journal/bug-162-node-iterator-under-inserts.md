# Bug 162: the Node SDK's iterator stops early if rows are inserted meanwhile

State: open

## How it showed

In the promise check's `programs` 65531, at aa893e9, 20 rows were inserted after each page of the stock Node SDK's iterator. It ended with no error, and had skipped 142 of the 1,000 rows that existed throughout.
[Compatibility](../docs/compatibility.md#iterators-and-long-reads) already said that it can stop early, but P35 of [the promises](../docs/promises.md) makes no such exception. The Go SDK skipped none.

## Cause

The SDK counts the matching rows first, and stops once it has returned that many. Each page is a query of its own, so new rows ahead of the iterator take the places of the last old ones.

## Fix

None yet, and none has been tried. The SDK sends no timestamp back and does not mark its count or its pages as an iterator's. So the gateway could serve the pages from the count's snapshot only by guessing, and a wrong guess would give an ordinary query stale rows.
A Node client can page with `query`, a `limit` and `id > LAST` until a page is empty, and check each `Status`. That avoids [bug 161](bug-161-node-iterator-with-a-failed-page.md) too.

## Tests

`test_node_iterator_under_inserts`, which is expected to fail.
