# Bug 46: bounded queries reported an old snapshot after an outage

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Just after a shard regained its majority, bounded queries reported a `session_ts` up to 6.5 s old. Their rows were right, since
nothing had been written meanwhile.

## Cause

A barrier's timestamp was that of the logs' newest entries. A new leader answers probes before it has committed a tick, so that
entry was from before the outage.

## Fix

A barrier records the leaders' clocks, which every reply carries. If a snapshot's timestamp is more than 800 ms behind those, the excess counts
against a bounded query's bound, and the query waits for the next tick. Having a new leader tick first would not be enough: the grant would still
name the old entry, and the feed can arrive later than the grant.

Raising every barrier's timestamp was tried first. With two replicas taking 2 s to sync, that held up strong queries for 3.3 s instead of 2. They have
no bound, so just after an outage they can still report a timestamp from before it.

## Tests

`TestASnapshotAfterAnOutageWaitsForATick` and `test_bounded_snapshot_after_an_outage`.

## Cost

After an outage of about 3 s or more, bounded queries wait for one commit. While a shard's commits take that long, they wait or fail instead of
reporting an old timestamp. With two replicas taking 2 s to sync, their longest gap rose from 0.05 s to 1.3 s. Speed was not measured. No format or message changed.

## Review

See the [review of the fixes for clocks, drops and retry IDs](../reviews/review-of-clocks-and-drops.md).
