# Bug 71: a stranger who read no replies took a gateway to 4.4 GB

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With no token, one connection sent 13 MB of 15-byte gRPC calls that named an unknown method or encoding, and read nothing.

## Cause

gRPC goes on reading calls while its writer is blocked, and keeps each stream, with its headers, until its trailers have been
written. These refusals have no message, so they were never charged to a budget; the refusal of an encoding does not even reach
a handler. Header compression made each 15-byte call hold kilobytes. An empty `Status` was not charged either.

## Fix

The gateway [follows the HTTP/2 frames](../../internal/net/rpcserver/backpressure.go) of each connection, so it knows how many streams are
open and how many of those are charged. It gives gRPC no further call while a connection has too many that are not: one open
stream for a connection that has shown no token, and 256 uncharged ones otherwise. Once all connections together have 2,048,
each is held to one. A connection that stays at its limit for 20 s is closed.

Two other ways were rejected. A limit on concurrent streams makes an honest client's deletes wait behind its searches, and is
multiplied by the number of connections. A first version of this fix read on whenever the writer seemed idle, and checked the
limit only between reads; 300 connections with a read token then took the gateway to 4.5 GB.

## Tests

- `test_stranger_who_reads_no_replies` first showed it.
- `test_many_callers_who_read_no_replies` does the same with 600 strangers, and with 1 and 300 holders of a read token.
- `TestReadingStopsWhileRepliesAreUnsent` checks the limits, and `TestEveryWayOfEndingACallClosesItsStream` that honest calls leave nothing in the count.

## Cost

Each gRPC call takes four more uncontended locks and two map operations, which was not measured by itself. A client with a wrong
token gets its refusals one at a time.

## Review

See [the review of masks, ports and callers](../reviews/review-of-masks-and-callers.md).
