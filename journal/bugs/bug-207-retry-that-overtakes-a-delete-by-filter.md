# Bug 207: a retry that overtakes a delete by filter does not protect a row that was written meanwhile

State: tried and failed

Found by: the work on bug 195.

## How it showed

This is what remains of [bug 195](bug-195-quick-retry-of-a-delete-by-filter.md). It was reproduced against a model of a shard, and has not been seen on a cluster. It takes all of these steps.

1. An attempt reaches a gateway, and waits for its first snapshot for longer than its client sleeps before a retry, but for under 200 ms. The client loses the connection, and the gateway is not told.
2. The retry takes its own first snapshot, through another gateway.
3. A matching row is written, and the retry does not delete it.
4. The attempt gets its snapshot. The retry succeeds within 200 ms of the attempt's start.
5. The caller writes that row again, and the attempt deletes the new version.

A Go client sleeps for 180 ms, so it is hardly exposed. pymilvus sleeps for 10 ms, and Node for 20.

## Cause

The log is the same as in an honest history. There, another caller's identical delete takes its snapshot, the row is written, and only then is this call sent. The row matches throughout this call,
so the call must delete it, however often it is rewritten. Only the time at which the attempt was sent tells the two apart, and the log does not have that.

## Fix

We let any identical call stop an attempt whose first snapshot took over 10 ms, since a retry cannot overtake a quicker one. Honest takedowns then failed: 3 of 112 from pymilvus with `_async=True`,
in one run of the comparison in [bug 195](bug-195-quick-retry-of-a-delete-by-filter.md#cost). With the limit at 200 ms, none did. Refusing new takedowns is worse, so that change was not kept.

Sparing the later version would break the promise to remove a row that matches throughout the call. Comparing the clocks of the two gateways would make a takedown depend on them, over a span of 10 ms.

A delete by keys is not affected, so a caller can query the keys and delete those.

## Tests

The case of `TestADeleteByFilterSparesARowListedAfterItsRetry` that is marked with this bug is expected to fail. `TestANewDeleteByFilterSucceedsBesideIdenticalOnes` has the honest history.

## Cost

None.
