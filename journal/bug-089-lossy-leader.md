# Bug 89: a lossy leader keeps its lead under large inserts

State: partly fixed, and still open

The test passed four times, and then failed in a run of CI: the lossy leader kept its lead, and 13 of 200 strong reads took over 150 ms. So it is expected to fail again, unchanged.
The cause has not been confirmed. A leader's loss of about 20 ms must exceed three times a follower's whole delay, plus 8 ms. Large inserts may raise that delay too,
and a follower that has lately handed over goes on reporting its old figure for a minute. The next thing to try is to compare the leader's loss with the follower's loss.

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

`test_lossy_leader_under_large_inserts` is expected to fail. These pass: `TestStagingDoesNotExcuseLostPackets` and `TestALatePingCountsAsLossOnlyIfItsSenderKeptRunning`.

## Cost

One timer for each ping; not measured. While it stages writes, a leader with a steady delay of a few tens of milliseconds still keeps its lead.

## Review

See [the independent review](review-of-bounds.md).
