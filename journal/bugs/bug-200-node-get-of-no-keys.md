# Bug 200: a Node get of no keys returned every row

State: fixed

Found by: an independent tester of the clients.

## How it showed

With no fault, `get({ids: []})` succeeded with all 500 rows of the collection. A program that gets the keys of an empty search result was handed the whole catalogue. That breaks P33 of [the promises](../../test/promises/promises.md).

## Cause

The SDK sends an empty list of keys as a query with no filter, and Tidewater answers such a query with every row.

## Fix

A Node query with no filter and no limit is refused, unless it is a count. It cannot be answered with no rows, since `query({collection_name})` sends the same request and means all of them.

A caller that gives both an empty list and a `limit` sends exactly the usual request for a collection's first rows, and still gets those. [Compatibility](../../docs/compatibility.md#consistency) says so.

## Tests

`test_node_get_of_no_keys` and `test_pymilvus_query_of_no_keys`.

## Cost

A Node or pymilvus program that read a whole collection with no filter must now give a filter or a limit.

## Review

An independent tester of the fix found that pymilvus's `query(ids=[])` did the same. It is now refused too.
