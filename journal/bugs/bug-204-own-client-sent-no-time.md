# Bug 204: the Go client's DeleteWhere and Drop had no send time

State: fixed

Found by: an independent tester of the clients.

## How it showed

A link stalled, and `DeleteWhere("id == 1")` returned an unknown outcome. Row 1 was then inserted. When the link recovered, the request erased that row in 3 of 6 rounds, although its cancellation came with it.

## Cause

The client dated only the writes that have a retry ID. A gRPC call with no send time shows no delay, so the gateway applies it at once.

## Fix

Both calls now have a send time. Other gRPC clients that send none are exposed as in [bug 40](bug-040-held-request-without-a-send-time.md). The documents had said that a cancellation protects them, which is true only of REST.

## Tests

`test_own_clients_abandoned_delete_by_filter`. A late `Drop` was not shown to do harm, and has no test.

## Cost

If the client's clock is slow and has not been measured, `Drop` is refused for that long after the collection was created or changed.
