# Bug 153: calls that were reset from 900 connections delayed an honest client for seconds

State: fixed

## How it showed

After the fix of [bug 135](bug-135-flood-with-a-token.md), 900 connections with a read token reset each call at once. An honest client's takedown took 3.5 s,
and its search 4.4 s. Under a flood of REST calls from as many connections, a search timed out after 8 s.

## Cause

The gateway's processors were shared unfairly. Three seconds into the flood, a profile found 744 of the 900 readers still in the network poller's wait, though their clients never paused,
while the rest were served again and again. Go's scheduler runs a goroutine that another has just woken before one that the network has woken, so a call on a quiet connection waits behind all of them.

The flood's calls also had no request. One whose refusal was made before its reset had been read counted as served, and so was not throttled.

## Fix

Connections [take turns](../internal/connlimit/turns.go), over gRPC and HTTP alike. After some calls a connection's reader goes to the back of the scheduler's queue.
A turn has 1,024 calls divided by the number of connections that have lately made any, and at least one call. A first version divided by the number that
were waiting for a turn. That could stay near zero, and the REST flood then still delayed a takedown by 6 s in one run of two. This holds for calls that are served too.
A call that has no request now counts as not served, whenever its reset is read.

## Tests

`test_read_token_that_resets_calls_from_many_connections`, `TestTurnsShortenAsMoreConnectionsAreBusy` and `TestAConnectionIsNotReadBeyondItsTurn`.

## Cost

Each call takes one more lock. A connection that is busy alone yields once in 1,024 calls, and one of a thousand after nearly every call. The review has the rate of searches past saturation. Speed below saturation was not measured.

## Review

It was fixed by whoever made [the review of security](review-of-security.md). Nobody else has tried to break the fix.
