# Bug 125: a delayed offer of a new identity cost a sound voter its log

State: fixed

Found by: the log's simulator.

## How it showed

`TestStorm` in `internal/storage/raftlog` stranded a shard in 2 of 3,000 seeds, once the work on [bug 5](bug-005-old-disk-and-replaced-replica.md) had changed
their course. The leader replaced a healthy voter with a learner that no longer existed. Another replica then lost its disk, which left one log of three.

## Cause

A replica with a lost disk offers the leader a new identity. The leader took any offer, however old, and acted on it when that node had been silent
for 300 ms. So a message from a process that had since died could displace its successor.

## Fix

The leader's polls carry a nonce that rises with each tick. It takes an offer only in answer to a poll that it sent after the present member was listed and last replied.

## Tests

`TestDelayedOfferDoesNotReplaceAVoter`. `TestStorm` passes 3,000 seeds.

## Cost

An offer may wait up to 100 ms for the next poll. No format changed.

## Review

See the [review of the log](../reviews/review-of-the-log.md).
