# Bug 181: the Node SDK's search iterator ends with no rows and no exception when its page is refused

State: fixed

Found by: the work on bug 161.

## How it showed

It was found by reading the SDK's source for [bug 161](bug-161-node-iterator-with-a-failed-page.md). Tidewater did not support search iterators, and refused their pages.
A Node program that calls `searchIterator` sees an error on its console, and a loop that ends at once, as if nothing matched.

## Cause

The SDK (3.0.6) fetches each page inside a `try`, whose `catch` logs the error and reports the end. A failed `Status`, a gRPC status, a malformed reply and a timeout all end there.

## Fix

No reply to a page can make the SDK throw. The two calls that it makes outside the `try` are an ordinary `count()` and `describeCollection()`, which come before any page, and cannot be refused.
So [search iterators were built](../search/pages.md), and their pages are no longer refused. The SDK still hides a page that fails for another reason, such as an outage, and the compatibility guide says so.

## Tests

`test_node_search_iterator_returns_every_row`.

## Cost

None.

## Review

See [the independent review](../reviews/review-of-the-last-fixes.md).
