# Bug 161: the Node SDK's iterator ends as if it were complete when a page fails

State: fixed

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

In the promise check's `programs` 65531, at aa893e9, the stock Node SDK iterated over a collection, and two of the three log replicas were killed after its fifth page.
The loop ended with no error, and had skipped 875 of the 1,000 rows that existed throughout. That breaks P35 of [the promises](../../test/promises/promises.md).
In the same scene the Go SDK returned the gateway's error.

## Cause

The gateway reports a failed query as a `Status` inside a successful gRPC reply, as Milvus does. The Node SDK's iterator does not look at that `Status`, and takes a reply with no rows for the end.
Its caller sees only the pages, so it cannot check the `Status` either.

## Fix

A call that may be such a page now fails with a gRPC status, which the SDK throws (`internal/api/milvus/nodepage.go`). A page is known by its form: a `Query` from the Node SDK
whose filter is `KEY > VALUE` or `KEY > VALUE && (...)`, and that has a limit or is the first. A query that is refused before it has been read, for its token or for want of memory, may be a page too.
Every other query still fails with a `Status`, also under overload. The code is never `UNIMPLEMENTED`, which the SDK takes for success. The SDK retries a page three times
if a shard is unavailable, and not at all under overload.

A call that ended with a gRPC status, as a challenge does, was never taken off its connection's count of charged calls, which loosened the bound on that connection's streams. It now is.

The other iterators were read for the same mistake. If Node's count or description at the start fails, the SDK throws a `TypeError`. The Go SDK and pymilvus check every page's `Status`.
Node's search iterator catches even a thrown error, which is [bug 181](bug-181-node-search-iterator.md).

## Tests

`test_node_iterator_with_a_failed_page`, `TestOnlyANodePageFailsWithAGRPCStatus`, `TestNoFailureOfANodePageLooksLikeTheEnd` and `TestEveryWayOfEndingACallClosesItsStream`.
In `test/sdk/node.test.js` the stock SDK meets a released collection, a dropped one, and a key that it fails to escape.

## Cost

A Node query that has the form of a page, or is refused unread, throws when it fails, where Milvus would return a `Status`. Calls that succeed do no more work. No format changes.

## Review

See [the independent review](../reviews/review-of-the-last-fixes.md).
