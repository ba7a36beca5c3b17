# Bug 153: calls that were reset from 900 connections delayed an honest client for seconds

State: fixed

Found by: the independent [review of security](../reviews/review-of-security.md).

## How it showed

After the fix of [bug 135](bug-135-flood-with-a-token.md), 900 connections with a read token reset each call at once. An honest client's takedown took 3.5 s,
and its search 4.4 s. Under a flood of REST calls from as many connections, a search timed out after 8 s.

## Cause

The gateway's processors were shared unfairly. Three seconds into the flood, a profile found 744 of the 900 readers still in the network poller's wait, though their clients never paused,
while the rest were served again and again. Go's scheduler runs a goroutine that another has just woken before one that the network has woken, so a call on a quiet connection waits behind all of them.

The flood's calls also had no request. One whose refusal was made before its reset had been read counted as served, and so was not throttled.

## Fix

Connections [take turns](../../internal/net/connlimit/turns.go), over gRPC and HTTP alike. After some calls a connection's reader goes to the back of the scheduler's queue.
A turn has 1,024 calls divided by the number of connections that have lately made any, and at least one call. A first version divided by the number that
were waiting for a turn. That could stay near zero, and the REST flood then still delayed a takedown by 6 s in one run of two. This holds for calls that are served too.
gRPC and HTTP connections are counted apart, and a gRPC connection's first 8 calls after it has waited for its client are not counted.
A call that has no request now counts as not served, whenever its reset is read.

## Tests

`test_read_token_that_resets_calls_from_many_connections`, `TestTurnsShortenAsMoreConnectionsAreBusy`,
`TestClientsThatWaitForTheirRepliesDoNotShortenTurns` and `TestOnlyAConnectionThatNeverWaitsForItsClientTakesTurns`.

## Cost

Each call takes one more lock, and each read of a gRPC socket reads the clock twice. A connection that is busy alone yields once in 1,024 calls, and one of a thousand busy ones after nearly every call.
So during such a flood, an honest connection that carries hundreds of calls a second can fall behind as the flood's own do. The review has the rate of searches past saturation. Speed below saturation was not measured.

## Review

It was fixed by whoever made the review of security. [A second review](../reviews/review-of-security.md#a-second-review-ordinary-work) found that the fix made a busy connection's takedowns time out, and mended that.
