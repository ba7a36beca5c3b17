# Bug 171: strangers' TLS handshakes, and their chunked bodies, stalled a node

State: fixed

Found by: the independent [review of security](../reviews/review-of-security.md).

## How it showed

With no credentials, 900 connections replayed a ClientHello to each log node. A takedown failed after 5 s, for want of a leader. On the API, 900 requests
whose bodies came in chunks of one byte also made a call fail after 5 s.

## Cause

Up to 1,024 handshakes were computed at once on each port, in one queue with the node's own work. A refused request's body was read as fast as it came.

## Fix

On every port, [only a few handshakes compute at once](../../internal/net/connlimit/tls.go): one for every four cores. The port accepts no connection while any is waiting to, so the rest wait
in the kernel. Beyond its first 24 KiB, a connection that has shown no credentials is read at a rate that all such connections of the port share.

## Tests

`TestFewHandshakesComputeAtOnceAndSilentClientsHoldUpNone` and `TestOnlyAnAnonymousConnectionIsReadSlowly`.

## Cost

Honest handshakes have the same limit. Three ports of that kind, on three cores in all, completed about 3,400 of the flood's a second. A thousand nodes that connect to one at once take about twice as long as before.
A request with a wrong token and a large body is refused more slowly.

## Review

It was fixed by whoever made the review of security. [A second review](../reviews/review-of-security.md#a-second-review-ordinary-work) measured storms of honest connections.
