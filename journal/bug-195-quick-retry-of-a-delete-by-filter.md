# Bug 195: a delete by filter misses a retry that ends within 200 ms

State: tried and failed

Found by: the work on bug 146.

## How it showed

This is what remains of [bug 146](bug-146-delete-by-filter-outlives-its-retry.md). It was reproduced against a model of a shard, and has not been seen on a cluster.

An attempt has yet to scan, or must scan again. Its client loses the connection, but the gateway is not told. The retry succeeds within 200 ms of the attempt's start,
and the client lists a matching row. The attempt's next scan finds that row, and erases it.

## Cause

The log records that an identical call has ended, but not whether it was this call's retry or another caller's. In the second case the attempt must go on, since the other call may have scanned before this one began.
An attempt therefore takes any call that ends in its first 200 ms for another caller's.

## Fix

We removed the 200 ms altogether. Honest takedowns then failed: of pairs of identical pymilvus deletes beside a stream of matching rows, 3 calls of 80 did in one run, and 1 of 300 in another. With the 200 ms, none did. So that change was not kept.

We then kept the 200 ms only for an attempt that had been challenged or had deleted rows (7dc64bb), so that a challenge would rescue any other honest call. An independent review
compared that with 2bde2fa on real processes, with two shards and four writers that kept rewriting two matching rows. Each figure is from one run of a few seconds on two cores.

| Overlapping identical deletes | 2bde2fa | 7dc64bb |
|---|---|---|
| Pairs from pymilvus with `_async=True`, which cannot answer a challenge | 0 of 66 failed | 16 of 58 failed |
| Four at once from one Node client | 0 of 112 failed | 1 of 76 failed |
| Sixteen Go clients | A median of 55 ms | A median of 246 ms |

Refusing new takedowns is worse than a fault that no cluster has shown, so that change was undone too. The shard's check of rewritten rows, from the same commit, was kept.

This is not a case of [bug 40](bug-040-held-request-without-a-send-time.md) or [bug 127](bug-127-twins-that-never-applied.md), and it has not been shown impossible. A retry begins after the attempt that it replaces,
and any identical call that began later and has ended has done all that this attempt must do. If the log also recorded when each call began, the attempt could succeed at once in that case, and go on in the other.
That needs a change to the log's record of calls and an allowance for the error of the gateways' clocks, and was not tried.

A delete by keys is not affected, so a caller can query the keys and delete those.

## Tests

The three cases of `TestADeleteByFilterSparesARowListedAfterItsRetry` whose names begin with `a quick retry` are expected to fail.
`TestANewDeleteByFilterSucceedsBesideIdenticalOnes` fails at 7dc64bb.

## Cost

None.
