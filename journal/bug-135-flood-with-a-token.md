# Bug 135: a read token's flood of calls stalls a gateway for seconds

State: partly fixed

## How it showed

With a read token, 20 connections sent calls and reset each at once. An honest client's searches and takedowns waited up to 7 s, and some failed.
Fifty connections that sent calls with 400 headers, and gave the replies no window, held it up for 1 to 4 s and took the gateway to 1.4 GB.
The whole cluster and the attacker shared three cores.

## Cause

A stream that is reset leaves the count of [bug 71](bug-071-unread-replies.md) at once, while its handler has yet to finish. So nothing
bounds those handlers. An unread reply is charged, but cannot be evicted in its first second, and so a second's worth of them overfills their budget.

## Fix

The throttle of [bug 134](bug-134-flood-from-a-stranger.md) covers calls that reach no handler, such as those with an unknown encoding. That
case fell from 7 s to 0.5 s. Calls to a real method pay their debt when their handler starts, and still held up the honest client for 2.7 s.
So can the first allowance of many connections at once: 3.5 s, with 900 that sent settings.
With 100 connections, as in the test, honest calls fail or wait 7 s, and the gateway reaches 1.9 GB.

Charging for resets was rejected, because an honest client that times out on thousands of searches would then have its deletes delayed.
What is left to try is to bound each connection's handlers whose streams have been reset, and its unread replies.

## Tests

`test_read_token_that_floods_the_api`, which is expected to fail.

## Cost

As for bug 134.
