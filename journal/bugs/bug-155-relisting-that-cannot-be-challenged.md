# Bug 155: a relisting fails if its caller cannot answer a challenge

State: partly fixed

Found by: the work on bug 137.

## How it showed

This is what remains of [bug 137](bug-137-honest-calls-fail-the-challenge.md). A key is deleted, and pymilvus lists it again with `_async=True`, with `retry_on_rate_limit=False`, or in a batch that takes over 1.6 s to encode and send.
The call fails with a clear error. So does such a load of the same auto-ID rows into a collection that was created anew, if any delete followed the first load.
The fixes of bugs 124 and 138 widened this: the delete may now be of any age, and a timeout no longer spares the call.

## Cause

The call has the same bytes and headers as the retry of an insert from before the takedown. Only the client's answer to a challenge tells them apart, and these callers gave none in time.

## Fix

- **`retry_on_rate_limit=False` works.** Every pymilvus challenge is now the gRPC status `ABORTED`, as that of a delete was. pymilvus resends after it whatever that option says.
- **The time to send a batch no longer counts.** An absence now ends when the attempt's headers arrive, and not when its rows have been read and decoded.
- **A first takedown passes in [the hour after an upgrade](#the-hour-after-an-upgrade).** Every pymilvus write used to be challenged then.

No server can fix the other two cases, and we let the takedown win. A [retry ID](../../docs/guide/retries.md#send-a-retry-id) avoids the challenge, except with auto IDs.

### `_async=True`

1. An insert applies, and its row is taken down. The seller inserts it again with `_async=True`. That must apply at this attempt.
2. An insert applies, a proxy loses the reply, and the row is taken down. The synchronous call is resent. That must not apply ([bug 26](bug-026-retries-behind-a-proxy.md)).

pymilvus 3.0.2 sends both from the same line, and reads `_async` only afterwards. A stub server recorded the same body, the same headers in the same order, and the same timeout.
The future is returned before the retry loop can see an error, and the stub got no second attempt after `ABORTED` or `UNAVAILABLE`, even with `grpc-retry-pushback-ms`. The channel has no retry policy.
gRPC itself resends a refused stream once, but does so for both histories, and knows nothing of pymilvus's earlier attempts. The connection is no evidence either: in the second history the gateway answered every call, on one unbroken connection.

### A batch that takes over 1.6 s to encode

pymilvus sleeps, encodes the rows again, and only then sends anything, so a gateway sees the sum of the two times. The sleeps of a new call and of a retry differ by 1.62 s at most, in the fifth round.

1. A new call takes 2 s to encode each time. It is away for 2.01, 2.03, 2.09, 2.27, 2.81, 4.43 and 5 s.
2. A retry takes 1.98, 1.94, 1.82, 1.46, 0.38, 1.43 and 2 s to encode, as other threads come and go. It is away for exactly as long.

We considered three ways round that, and built none.

- Taking the time to encode for constant would pass the first history, and let the second undo a takedown.
- A schema mismatch makes the client encode again without sleeping, but that times another encoding than the one in question.
- A call that returns is younger than its timeout. But most calls have none, and a proxy that sets its own would bring back [bug 33](bug-033-slow-retry.md).

### The hour after an upgrade

The record of last writes has [a gap](bug-154-retry-across-a-gap.md) for what 624ed7e sealed. The gap's deletes are recovered, but its calls and its written keys are not. So for an hour any call might be a repeat that would undo a later write.

A delete by keys is the one call that leaves a trace among the deletes. A shard logs all of its keys or none, whether or not they have rows. So if one of them has no delete on record, and no delete of the last hour is missing, the call has not applied there in that hour.
It is then judged as it would be with no gap. A recovered run's name now says from when it has every delete, which is the end of the last interval whose file had expired, or was lost or damaged.
A delete on record counts at any age. So the only retry that newly passes is one whose own delete is missing from the record, and is over an hour old (or older than its timeout and 15 s). Bug 154 lets that one through anyway once the hour has ended.

These calls cannot be let through. In each pair the first history must apply and the second must not, and both send the same request and, once compacted, leave the same rows and deletes.

| Call | A new call | A retry |
|---|---|---|
| An upsert or insert of a live key | The price was set to 2 in the gap. The seller now sets it to 1 | The price was set to 1, the reply was lost, and it was set to 2. The first call is resent |
| A delete whose keys were all deleted before | The row was taken down and listed again in the gap. It is now taken down again | The same, but the reply to the first takedown was lost, and that call is resent |
| A delete by filter | A matching row was listed in the gap, and is now taken down | The delete matched nothing, its reply was lost, and the row was listed. The delete is resent |
| An insert with auto IDs | Some other row was listed and taken down in the gap. This one is new | This row was listed, the reply was lost, and it was taken down. The insert is resent |
| The insert of a fresh key, if any older delete has expired | The key was never used | The key was inserted, the reply was lost, and it was taken down by a delete that has expired. The insert is resent |

These calls are still challenged too, though we have not shown that they must be.

- **The insert of a fresh key, if every delete that the name has ever had is on record.** Deletes were kept for a week, so that needs a young collection, and a shard cannot tell that no earlier one's have expired. See [the attempt](#an-attempt-that-was-undone).
- **A first takedown under an inherited gap,** as when the name's earlier collection had a gap, or a delete before the upgrade, within the hour. An inherited run does not say how far back its deletes are complete.
  After a restore from another cluster there are no deletes to recover.
- **A first takedown that arrives before the deletes have been recovered,** if its lookup runs out of time, or one whose hour has a lost or damaged file.

### An attempt that was undone

We built a way for fresh keys to pass in that hour (commit 10a91e6). If only the gap stopped an insert, the gateway made a strong read of its keys. If none had a row, it sent the write again, and the gap
counted only if it lacked some of the last hour's deletes. In an upgrade from 624ed7e, all of 20 fresh keys then applied with `_async=True`, and none of 20 deleted keys or 20 live keys.

An independent review showed at the shard that it let a retry undo a takedown whose delete was older than that and missing from the record, because it had expired or its file was lost. Without the change that retry is stopped during the hour.
[Bug 154](bug-154-retry-across-a-gap.md) lets it through afterwards, so the change only widened that bug. But an undone takedown is worse than a refused insert, so we took the change out.
To require every delete would have helped no collection that is over a week old, and would still have missed the expired deletes of an earlier collection of the name.

## Tests

`test_relisting_by_a_caller_that_does_not_retry_rate_limits` and `TestTheUploadOfABatchDoesNotCountAsItsSleep`.
`test_relisting_by_a_caller_that_cannot_be_challenged` and `test_relisting_in_a_batch_that_is_slow_to_encode` are expected to fail.

For the hour after an upgrade: `TestOnlyAFirstTakedownPassesInTheHourAfterAnUpgrade`, `TestAFirstTakedownPassesOnlyIfTheLastHoursDeletesAreAllKnown`, `TestNoInsertPassesInTheHourAfterAnUpgrade` and `TestARecoveredRunSaysHowFarBackItIsComplete`.
We also upgraded a cluster from 624ed7e once, with two shards and 60,000 deletes. All of 20 first takedowns with `_async=True` applied, and none did without this fix. An insert, a delete and an upsert whose replies a proxy had withheld across the upgrade were all stopped.

## Cost

A challenged insert or drop gets a gRPC error instead of code 8, so a proxy counts it as a failed call. A call that passes is held for longer by the time that its upload took.
In the hour after a gap a takedown is looked up twice. In that upgrade the median one took 11 ms. A recovered run's name may end in `-from-` and a timestamp.

## Review

An [independent review](../reviews/review-of-the-challenge.md) checked both arguments against the source of pymilvus 3.0.2, and agrees with both.

- **`_async=True`.** The request is sent before the option is read, and the caller never resends. So the first answer is final, and must be the same in both histories.
  Holding the call shows nothing, since both callers wait. Applying it once its caller has failed to return would undo a takedown whenever a retrying process died.
- **The slow batch.** The sums are right, and the rows are encoded inside the retry loop. There is a fourth way round: with an empty schema cache, an attempt sends `DescribeCollection`
  between its sleep and its encoding. But the cache stays empty across a sleep only if that call has used up its own 75 retries, which takes over three minutes a round, or all of a timeout. Any other thread may also send that call, or fill the cache.

The second argument shows that no gateway can be right in every case. It does not show that such a batch must usually fail: that follows from letting the takedown win.

The review also suggested that the recovered deletes could clear calls in the hour after an upgrade. The change that followed has had no second reader.
