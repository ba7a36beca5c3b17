# Bug 161: the Node SDK's iterator ends as if it were complete when a page fails

State: open

## How it showed

In the promise check's `programs` 65531, at aa893e9, the stock Node SDK iterated over a collection, and two of the three log replicas were killed after its fifth page.
The loop ended with no error, and had skipped 875 of the 1,000 rows that existed throughout. That breaks P35 of [the promises](../docs/promises.md).
In the same scene the Go SDK returned the gateway's error.

## Cause

The gateway reports a failed query as a `Status` inside a successful gRPC reply, as Milvus does. The Node SDK's iterator does not look at that `Status`, and takes a reply with no rows for the end.
Its caller sees only the pages, so it cannot check the `Status` either.

## Fix

None yet, and none has been tried. The gateway could fail a Node client's query with a gRPC status, which the SDK should throw. A page looks like any other query with a limit, so those would then throw too.

## Tests

`test_node_iterator_with_a_failed_page`, which is expected to fail.
