# Bug 134: a stranger's flood stalled a gateway for 8 s

State: fixed

Found by: the independent [review of masks and callers](../reviews/review-of-masks-and-callers.md).

## How it showed

With no token, 900 connections sent HTTP/2 settings without a pause. An honest client's searches and takedowns waited up to 8 s, and
some failed, because the gateway had lost touch with the shard's leader. Pipelined REST requests did the same.
The whole cluster and the attacker shared three cores.

## Cause

The fix of [bug 71](bug-071-unread-replies.md) bounded a stranger's memory, but not its processor time. Each connection kept one
goroutine busy, and the gateway's own work took turns with all of them.

## Fix

Each HTTP/2 frame adds to its connection's [debt](../../internal/net/rpcserver/throttle.go), and calls that are served for a token pay that off.
Any other debt drains at a rate that the connections share, and a connection is not read while it owes too much. Strangers and
tokens have separate rates. On the REST and status ports, a connection that [stays anonymous](../../internal/net/connlimit/connlimit.go)
after two requests waits its turn for each further one.

## Tests

`test_strangers_who_flood_the_api`, `TestFloodsOfFramesAreThrottled`, `TestServedCallsAreNeverThrottled` and
`TestOnlyAConnectionThatStaysAnonymousIsThrottled`.

## Cost

A few additions for each frame, which were not measured. During a stranger's flood, a connection that has sent several calls with no
valid token can wait seconds for its next to be read. Nobody else has yet tried to break this fix.
