# Bug 89: a lossy leader keeps its lead under large inserts

State: fixed

## How it showed

A lossy leader keeps its lead under large inserts. It broke P56 of [the promises](../docs/promises.md).

## Cause

Staging a large write delays a leader's own pings, so for 2.5 s afterwards it takes 60 ms off its measured delay before it compares itself
with its followers. The loss of one packet in twenty adds only about 20 ms, so a large insert every second hid it for good.

## Fix

The transport now tells a lost packet from a busy sender. While a ping is out, its sender checks every 20 ms that it is itself running.
A ping that takes 200 ms although the sender never stalled counts towards `Link.Loss`, and that part of the delay is never discounted.
This also works under continuous staging, where discounting only the pings that overlap it would leave none.

## Tests

`test_lossy_leader_under_large_inserts`, `TestStagingDoesNotExcuseLostPackets` and `TestALatePingCountsAsLossOnlyIfItsSenderKeptRunning`.

## Cost

One timer for each ping; not measured. While it stages writes, a leader with a steady delay of a few tens of milliseconds still keeps its lead.

## Review

See [the independent review](review-of-bounds.md).
