# Bug 107: a shard's timestamps stayed 4 s behind after a pause of its majority

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Two replicas of a shard were paused for 5 s. For the next minute its writes and snapshots were stamped about 4 s behind, though
no clock was wrong. A late insert's send time then seemed to follow a takedown, and the insert undid it.

## Cause

A replica that wakes first reads the messages that were sent as its pause began, so its peers' clocks look slow. It trusted that
median at once, because the log's newest entry was just as old. Fresh samples then looked like a step forward, which is doubted for a minute.

## Fix

A sample is only a lower bound on its sender's clock. In `shard/clock.go`:

- The log's newest entry confirms only a step forward.
- A step back that the replica's own clock has not made is not used until it has lasted a minute, and a peer is still being heard from.

## Tests

`TestMessagesThatWereHeldUpDoNotSetTheClockBack`, `test_timestamps_after_a_pause_of_the_majority` and
`test_delayed_insert_after_a_pause_of_the_majority`.

## Cost

None is expected; speed was not measured. No format or message changed.

## Review

See the [review of the fixes for clocks, drops and retry IDs](../reviews/review-of-clocks-and-drops.md).
