# Bug 207: a retry that overtakes a delete by filter does not protect a row that was written meanwhile

State: fixed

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

A call that may be a retry is not answered until 80 ms after it arrived, and records its end again first. So an attempt sees its own retry end after its first 60 ms, when it deletes no newer row.
A timeout under 180 ms shortens both times. A call with a retry ID is not held: no other caller's is identical to it, so an identical call stops it from its arrival. See [the design](../api/overlapping-deletes-by-filter.md).

A gateway of 9c5d3a5 holds no retry, so the fix is whole once all gateways are upgraded. An attempt that was held up before it arrived, with nothing to show that, is [bug 40](bug-040-held-request-without-a-send-time.md).

Earlier we let any identical call stop an attempt whose first snapshot took over 10 ms. Honest takedowns then failed, 3 of 112 from pymilvus with `_async=True`, so that was not kept.

## Tests

`TestADeleteByFilterSparesARowThatItsRetryMissed` runs both attempts against a model of a shard. It replaces a case whose retry was scripted to end within 200 ms, which no retry now does.
`TestANewDeleteByFilterSucceedsBesideIdenticalOnes` has the honest history.

## Cost

A delete by filter from pymilvus, Node or Java takes at least 80 ms and one more write, unless it has a retry ID or `if_unchanged_since`. So does a delete that names a partition.
