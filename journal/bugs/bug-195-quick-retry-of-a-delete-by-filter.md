# Bug 195: a delete by filter misses a retry that ends within 200 ms

State: partly fixed, and the rest is bug 207

Found by: the work on bug 146.

## How it showed

This is what remains of [bug 146](bug-146-delete-by-filter-outlives-its-retry.md). It was first reproduced against a model of a shard, and later on a cluster, with a gateway that could not reach the query nodes.

An attempt has yet to scan, or must scan again. Its client loses the connection, but the gateway is not told. The retry succeeds within 200 ms of the attempt's start,
and the client lists a matching row. The attempt's next scan finds that row, and erases it.

## Cause

The log recorded that an identical call has ended, but not whether it was this call's retry or another caller's. In the second case the attempt must go on, since the other call may have scanned before this one began.
An attempt therefore took any call that ended in its first 200 ms for another caller's.

## Fix

The log now records where each delete by filter began, as one of its own timestamps. An attempt takes a Strong snapshot as soon as it arrives, and the write that ends the call carries that snapshot.

A call that has ended shows that no key matched throughout the log from its snapshot to its end. So once an identical call has ended, an attempt still has to delete only the keys that were written after that call's
snapshot and by its own, and have not been deleted since. The [shards skip](../../internal/role/stream/shard/covered.go) every other key, and the attempt succeeds without it. This is right whether the other call was a retry or another caller's, so nothing is refused, and no takedown depends on a clock.

Comparing just the two snapshots would not have been enough. A retry can take its snapshot after the attempt reaches the gateway and before the attempt has one, and it then looks like an earlier call. Going by key protects the caller's later rows in that case too,
unless their keys were also written between the two snapshots. That remainder is [bug 207](bug-207-retry-that-overtakes-a-delete-by-filter.md).

Where the log cannot show which keys are left, an identical call stops the attempt as in bug 146, even if it ended in the first 200 ms. That is so if the attempt's snapshot takes over 200 ms to come, or the log has been trimmed past the other call's.

### What failed before

We removed the 200 ms altogether. Honest takedowns then failed: of pairs of identical pymilvus deletes beside a stream of matching rows, 3 calls of 80 did in one run, and 1 of 300 in another. With the 200 ms, none did. So that change was not kept.

We then kept the 200 ms only for an attempt that had been challenged or had deleted rows (7dc64bb), so that a challenge would rescue any other honest call. An independent review
compared that with 2bde2fa on real processes, with two shards and four writers that kept rewriting two matching rows. Each figure is from one run of a few seconds on two cores.

| Overlapping identical deletes | 2bde2fa | 7dc64bb |
|---|---|---|
| Pairs from pymilvus with `_async=True`, which cannot answer a challenge | 0 of 66 failed | 16 of 58 failed |
| Four at once from one Node client | 0 of 112 failed | 1 of 76 failed |
| Sixteen Go clients | A median of 55 ms | A median of 246 ms |

Refusing new takedowns was worse than a fault that no cluster had then shown, so that change was undone too. The shard's check of rewritten rows, from the same commit, was kept.

## Tests

`test_delete_by_filter_that_outlives_a_quick_retry` fails at b67bba4, as did the cases of `TestADeleteByFilterSparesARowListedAfterItsRetry` that are marked with this bug.
`TestADeleteByFilterSkipsWhatAnIdenticalCallCovers` plays the orders of the two calls and a row's writes against a real shard.

`TestANewDeleteByFilterSucceedsBesideIdenticalOnes` fails at 7dc64bb. Its set-up has changed, and its assertion has not. Its row used to be written only after the other call had ended, which is this bug's own history, and a row that
begins to match during a call may stay. The row is now written before the call and rewritten throughout, so the call must delete it.

## Cost

A delete by filter from a stock SDK waits for one more snapshot. We ran overlapping identical deletes on real processes, with two shards and four writers that kept rewriting two matching rows. Each caller inserted a matching row before its delete, and looked for it afterwards.
Each build had three runs of 5 s for each client, on two cores. **No call failed, and none left that row.**

| Overlapping identical deletes | b67bba4: calls, and each run's median in ms | With the fix |
|---|---|---|
| Pairs from pymilvus | 400: 52, 54, 53 | 348: 58, 60, 64 |
| Pairs from pymilvus with `_async=True` | 408: 51, 52, 51 | 332: 61, 60, 64 |
| Four at once from one Node client | 464: 87, 110, 84 | 344: 110, 118, 144 |
| Sixteen Go clients | 2,672: 63, 65, 59 | 2,201: 87, 85, 90 |

An attempt whose first snapshot takes over 200 ms is stopped by more calls than before, and is then challenged or fails if rows still match. If the snapshot never comes, the refusal is 200 ms later.
A write's guard has one more field, under version 32 of the messages. The log keeps the snapshot in a field that such a write did not use, so no layout changed.

An independent tester of the fix found no confirmed delete that left a row, and found [bug 260](bug-260-delete-by-filter-stopped-by-another.md). The changed model had let one case of bug 146 pass without its guard, so a case was added that needs it.
Six planted faults in how the gateway passes its first snapshot are not caught by that package's tests.
