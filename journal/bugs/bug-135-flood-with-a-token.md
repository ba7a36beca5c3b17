# Bug 135: a read token's flood of calls stalled a gateway for seconds

State: fixed

Found by: the independent [review of masks and callers](../reviews/review-of-masks-and-callers.md).

## How it showed

With a read token, 100 connections sent calls and reset each at once, or gave each 400 headers and its reply no window. An honest client's
searches and takedowns waited up to 7 s or failed, and the gateway reached 1.9 GB. The whole cluster and the attacker shared three cores.

## Cause

A call paid its [debt](bug-134-flood-from-a-stranger.md) and left the count of [bug 71](bug-071-unread-replies.md) as soon as its handler started, before any budget had admitted it.
So handlers piled up without limit on the budgets' locks. An unread reply could not be evicted in its first second, however many there were.
A call with 400 headers cost the gateway about 300 µs, and its sender no more debt than any other. Each connection had a whole allowance, however many were flooding.

## Fix

- A handler that no budget counts, because it is not yet admitted or was refused or evicted, [counts as an uncharged stream](../../internal/net/rpcserver/backpressure.go), even if its own was reset.
- A call that is reset before its request has been read goes back on its connection's [debt](../../internal/net/rpcserver/throttle.go). Any number at once cause only one short pause, so an honest client that
  times out on thousands of searches does not delay its deletes. Headers beyond the first 64 add to the debt too.
- While 2,048 replies are backed up on a port, the connections that have them pay for new calls only as replies are sent. Small replies have no grace once they take twice their budget.
- Throttled connections divide one allowance between them.

## Tests

`test_read_token_that_floods_the_api`, `test_read_token_that_resets_calls_after_they_have_begun`, `TestFloodsOfCallsThatAreNotServedAreThrottled` and `TestHandlersOutsideAnyBudgetAreBounded`.

## Cost

Each gRPC call takes its connection's lock three more times, which was not measured. A client that sends over 64 headers with each call is held to a few thousand calls a second, or fewer.

## What is left

We tried other floods, once each, on the same three cores. The times are the honest client's slowest takedown and search. The last three rows are from before the final change to how unread replies are counted.

| Flood | Connections | Time | Peak memory |
|---|---|---|---|
| Unread, with 400 or 60 extra headers | 100 | 0.2 s, 0.4 s | 177 MB, 366 MB |
| Unread, with 400 extra headers or none | 900 | 1.0 s | 581 MB, 426 MB |
| Reset 300 calls later | 100 | 0.7 s | 482 MB |
| Calls whose replies are read | 100 | 1.8 s | 389 MB |
| Reset at once | 900 | 3.7 s | 519 MB |

In the last two the gateway's processors stay busy, with memory bounded and no honest call failing. Tokens have no quotas, so a flood of calls that are answered is ordinary overload.
We think that the last comes to the same, because a connection that is read a frame at a time has its calls answered before their resets are seen. It became [bug 153](bug-153-resets-from-many-connections.md), whose fix shortens both.

## Review

See [the independent review](../reviews/review-of-bounds.md).
