# Bug 26: behind an HTTP/2 proxy, resent calls undid later ones

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

On a connection over 10 s old, a resent insert undid a takedown, a resent delete erased a new row, and a resent drop destroyed a new collection.

## Cause

Only pymilvus calls on new connections were suspected of being retries. A proxy hides the client's connections.

## Fix

Every pymilvus call may be a retry. The record of a challenge is kept by one gateway for all, so that a new call can pass whichever gateways its attempts reach. The identifier names the SDK, in case a proxy replaces the user agent.

## Tests

`test_resent_insert_through_another_gateway`, `test_resent_insert_after_a_reset_call`, `test_resent_delete_behind_http2_proxy` and `test_resent_drop_behind_http2_proxy`. `TestOrdinaryWorkSucceedsDirectlyAndBehindAProxy` shows that new calls pass.

## Cost

See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
