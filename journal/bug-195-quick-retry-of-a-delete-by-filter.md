# Bug 195: a delete by filter that was challenged or has deleted rows misses a retry that ends within 200 ms

State: tried and failed

## How it showed

This is what remains of [bug 146](bug-146-delete-by-filter-outlives-its-retry.md). It was reproduced against a model of a shard, and has not been seen on a cluster.

An attempt deletes some rows, and must scan again. Its client loses the connection, but the gateway is not told. The retry succeeds within 200 ms of the attempt's start,
and the client lists a matching row. The attempt's next scan finds that row, and erases it. By reading, an attempt that has passed a challenge is exposed in the same way from its first scan.

## Cause

The log records that an identical call has ended, but not whether it was this call's retry or another caller's. In the second case the attempt must go on, since the other call may have scanned before this one began.
Such an attempt therefore takes any call that ends in its first 200 ms for another caller's.

## Fix

We removed the 200 ms altogether. Honest takedowns then failed: of pairs of identical pymilvus deletes beside a stream of matching rows, 3 calls of 80 did in one run, and 1 of 300 in another. With the 200 ms, none did. So that change was not kept.

This is not a case of [bug 40](bug-040-held-request-without-a-send-time.md) or [bug 127](bug-127-twins-that-never-applied.md), and it has not been shown impossible. A retry begins after the attempt that it replaces,
and any identical call that began later and has ended has done all that this attempt must do. If the log also recorded when each call began, the attempt could succeed at once in that case, and go on in the other.
That needs a change to the log's record of calls and an allowance for the error of the gateways' clocks, and was not tried.

A delete by keys is not affected, so a caller can query the keys and delete those.

## Tests

The case `a quick retry, after some rows were deleted` of `TestADeleteByFilterSparesARowListedAfterItsRetry` is expected to fail.

## Cost

None.
