# Bug 1440: A burst from one Go client failed its takedowns

State: fixed

Found by: an independent stress test of ca3a802a.

## How it showed

One stock Go client made 10,000 calls at once, with no fault. Nearly all timed out after 10 s, among them 550 of its 600 takedowns, and the gateway closed the connection again and again.
A pause of the gateway did the same. That breaks promise 13. `tidewater bench` could not see it, because it set a window of 16 MiB.

## Cause

The replies used up the client's HTTP/2 window of 64 KiB, and its update lay in the socket behind the client's own requests.
The [throttle](../../internal/net/rpcserver/throttle.go) of [bug 135](bug-135-flood-with-a-token.md) took the unsent replies for a client that does not read, and slowed the reading of that very connection.
The budget for replies then filled, and evicting one closed the connection, with every takedown on it.

## Fix

- Only replies that wait for the socket count towards the throttle. Those that wait for a window are bounded by their budget alone.
- Evicting the reply to a read resets only its stream. Replies to writes have a budget of their own, so results cannot evict them.
- When the window opens, the acknowledgements of writes [go first](../../internal/net/rpcserver/write.go).
- The benchmark has gRPC's default windows, as stock clients do.

[The journal](../cluster/overload-by-delay.md#one-client-and-its-window) has the figures and the other options.

## Tests

`test_burst_of_searches_does_not_block_the_clients_takedowns`, `test_go_client_is_served_again_after_its_gateway_was_paused`,
`TestRepliesThatAwaitTheWindowDoNotSlowReading`, `TestDiscardedRepliesLeaveTheOthersAndNoMemory` and `TestNoPileOfResultsEvictsAnAcknowledgement`.

## Cost

Unread replies may hold one more budget of 128 MiB. A connection on which over 16,000 applied writes await the window is still closed.
