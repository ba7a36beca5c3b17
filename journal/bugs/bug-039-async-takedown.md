# Bug 39: a repeated takedown by the asynchronous pymilvus client failed

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With no fault, a script that took a relisted row down again with `AsyncMilvusClient` did not remove it.

## Cause

The delete was challenged as a possible retry. That client never resends a delete, in 3.0.2 or 3.0.5, so it could not answer. Our test driver made its deletes with the synchronous client.

## Fix

Its deletes are no longer taken for retries, and the driver now makes them itself. Only the user agent tells the two clients apart. Behind a proxy that replaces it, this delete equals a synchronous retry to the byte, and is still challenged and fails ([bug 128](bug-128-async-takedown-behind-a-proxy.md)).

## Tests

`test_async_takedown_with_pymilvus_3_0_2`, `test_ordinary_work_with_the_asynchronous_client` and `TestOrdinaryWorkSucceedsDirectlyAndBehindAProxy`.

## Cost

None.

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
