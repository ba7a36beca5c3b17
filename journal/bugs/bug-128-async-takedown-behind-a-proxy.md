# Bug 128: a repeated asynchronous takedown fails behind a proxy that replaces the user agent

State: shown impossible

Found by: the work on bug 39.

## How it showed

Behind a proxy that is itself a gRPC client, `AsyncMilvusClient` took a relisted row down again. The call was challenged, failed with code 8, and left the row.

## Cause

This is what is left of [bug 39](bug-039-async-takedown.md). In one history a delete applies, the row is listed again, and the asynchronous client deletes it again.
In the other the first reply is lost, and the synchronous client resends its delete. Without the user agent the gateway receives the same bytes at the same times.
The first must apply at this attempt, since there will be no other. The second must not ([bug 26](bug-026-retries-behind-a-proxy.md)).
At 624ed7e the first succeeded on a connection over 10 s old, and the second erased the row.

## Fix

Two things narrow it.

- **The error says what to do.** pymilvus 3.0.2 does not read an asynchronous delete's Status. This page used to say that it raised no error, but a run shows that it
  raised a meaningless `ValueError`, by accident: it tripped over `extra_info`. A delete is now challenged with the gRPC
  status `ABORTED`. The synchronous client resends it after the same backoff, and the asynchronous one raises an error that says what to do.
- A proxy that is itself a gRPC client cannot set `user-agent` for each call. It can now pass it on as `x-user-agent`. A retry ID also works.

We looked for a challenge that the asynchronous client survives, and there is none. Its delete has no retry loop, and its channel has no retry policy. Neither client resends `Connect`, and both
resend `DescribeCollection` in the same way, so no earlier answer tells them apart either. Letting the takedown win would let every resent delete behind such a proxy erase a relisting, and say nothing.

## Tests

`test_async_takedown_behind_a_proxy_that_replaces_the_user_agent` is expected to fail. `test_async_takedown_that_is_taken_for_a_retry_raises_an_error` and
`test_async_takedown_behind_a_proxy_that_forwards_the_user_agent` must pass.

## Cost

A pymilvus delete's challenge is a gRPC error instead of code 8.

## Review

An independent review recorded both clients of 3.0.2 and 3.0.5 with a stub server. Their `Connect` and `Delete` calls have the same fields, headers and order of
headers, apart from `user-agent`, and the asynchronous delete has no retry loop. So no server can satisfy both this test and that of bug 26.

Which of the two fails is a choice, and this one is a regression: a takedown fails where 624ed7e erased a relisting. It needs no fault.
It also strikes a key's first takedown, if the shard has forgotten both calls and inserts of the last hour ([bug 137](bug-137-honest-calls-fail-the-challenge.md)).

See also [the second review](../reviews/review-of-identical-calls.md).
