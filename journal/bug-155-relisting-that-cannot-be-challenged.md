# Bug 155: a relisting fails if its caller cannot answer a challenge

State: partly fixed

## How it showed

This is what remains of [bug 137](bug-137-honest-calls-fail-the-challenge.md). A key is deleted, and pymilvus lists it again with `_async=True`, with `retry_on_rate_limit=False`, or in a batch that takes over 1.6 s to encode and send.
The call fails with a clear error. So does such a load of the same auto-ID rows into a collection that was created anew, if any delete followed the first load.
The fixes of bugs 124 and 138 widened this: the delete may now be of any age, and a timeout no longer spares the call.

## Cause

The call has the same bytes and headers as the retry of an insert from before the takedown. Only the client's answer to a challenge tells them apart, and these callers gave none in time.

## Fix

- **`retry_on_rate_limit=False` works.** Every pymilvus challenge is now the gRPC status `ABORTED`, as that of a delete was. pymilvus resends after it whatever that option says.
- **The time to send a batch no longer counts.** An absence now ends when the attempt's headers arrive, and not when its rows have been read and decoded.
- **A first takedown, and the insert of a fresh key, pass in [the hour after an upgrade](#the-hour-after-an-upgrade).** Every pymilvus write used to be challenged then.

No server can fix the other two cases, and we let the takedown win. A [retry ID](../docs/compatibility.md#retry-ids) avoids the challenge, except with auto IDs.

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

The insert or upsert of a fresh key needs one more fact, since a key with no delete on record may have a row that the call would overwrite. If only the gap stops such a call, the shard says so with the verdict `SupersededUnlessAbsent`.
The gateway then makes a strong read of its keys. If none has a row, it sends the write again with the flag `Absent`, and the gap counts only as far as it lacks deletes. A key with no row has no write to overwrite,
and had the call applied, the key would have a delete on record. Whatever follows the read is in the shard's tables. Here too, the only retry that newly passes is one whose takedown is over an hour old and missing from the record.

These calls cannot be let through. In each pair the first history must apply and the second must not, and both send the same request and, once compacted, leave the same rows and deletes.

| Call | A new call | A retry |
|---|---|---|
| An upsert or insert of a live key | The price was set to 2 in the gap. The seller now sets it to 1 | The price was set to 1, the reply was lost, and it was set to 2. The first call is resent |
| A delete whose keys were all deleted before | The row was taken down and listed again in the gap. It is now taken down again | The same, but the reply to the first takedown was lost, and that call is resent |
| A delete by filter | A matching row was listed in the gap, and is now taken down | The delete matched nothing, its reply was lost, and the row was listed. The delete is resent |
| An insert with auto IDs | Some other row was listed and taken down in the gap. This one is new | This row was listed, the reply was lost, and it was taken down. The insert is resent |

A first takedown or a fresh key is also challenged while the evidence that would clear it is missing. The retry that must be stopped then looks the same.

| What is missing | A new call | A retry |
|---|---|---|
| Some of the hour's deletes, because their file is lost or damaged, or they were made in another cluster | The key was never used | The key was inserted and taken down in what is missing, and the insert is resent. Or it was taken down and listed again there, and the delete is resent |
| The recovered deletes, because the lookup ran out of time | The same | The same |
| The rows, because the query nodes did not answer within 2 s | The key was never used | The key has a later write, and the insert is resent |

Waiting for longer would clear more of the last two, and would hold up every other caller, who can answer the challenge instead.

One case has neither a proof nor an attempt. A first takedown or a fresh key is challenged **under an inherited gap**: the name's earlier collection had a gap, or a delete before the upgrade, within the hour.
An inherited run does not say how far back its deletes are complete. It could be made to, and we did not build that. The call fails with a clear error, and nothing is undone.

## Tests

`test_relisting_by_a_caller_that_does_not_retry_rate_limits` and `TestTheUploadOfABatchDoesNotCountAsItsSleep`.
`test_relisting_by_a_caller_that_cannot_be_challenged` and `test_relisting_in_a_batch_that_is_slow_to_encode` are expected to fail.

For the hour after an upgrade: `TestOnlyAFirstTakedownPassesInTheHourAfterAnUpgrade`, `TestAFirstTakedownPassesOnlyIfTheLastHoursDeletesAreAllKnown` and `TestARecoveredRunSaysHowFarBackItIsComplete`.
For fresh keys: `TestAFreshKeyPassesInTheHourAfterAnUpgrade`, `TestAFreshKeyPassesOnlyIfTheLastHoursDeletesAreAllKnown` and `test_a_fresh_key_in_the_hour_after_an_upgrade`.
We also upgraded a cluster from 624ed7e once, with two shards and 60,000 deletes. All of 20 first takedowns with `_async=True` applied, and none did without this fix. An insert, a delete and an upsert whose replies a proxy had withheld across the upgrade were all stopped.
In a second such upgrade, all of 20 fresh keys and of 5 batches of 5,000 applied with `_async=True`, and none did without this fix. None of 20 deleted keys, 20 live keys, or 8 batches with one such key applied.

## Cost

A challenged insert or drop gets a gRPC error instead of code 8, so a proxy counts it as a failed call. A call that passes is held for longer by the time that its upload took.
In the hour after a gap a takedown is looked up twice. In that upgrade the median one took 11 ms. A recovered run's name may end in `-from-` and a timestamp.
In that hour an insert is sent to its shards twice, with a read between. The median insert of one fresh key took 15 ms. One of a live key is challenged only after that read. The messages between nodes have a new flag and a new verdict.

## Review

An [independent review](review-of-the-challenge.md) checked both arguments against the source of pymilvus 3.0.2, and agrees with both.

- **`_async=True`.** The request is sent before the option is read, and the caller never resends. So the first answer is final, and must be the same in both histories.
  Holding the call shows nothing, since both callers wait. Applying it once its caller has failed to return would undo a takedown whenever a retrying process died.
- **The slow batch.** The sums are right, and the rows are encoded inside the retry loop. There is a fourth way round: with an empty schema cache, an attempt sends `DescribeCollection`
  between its sleep and its encoding. But the cache stays empty across a sleep only if that call has used up its own 75 retries, which takes over three minutes a round, or all of a timeout. Any other thread may also send that call, or fill the cache.

The second argument shows that no gateway can be right in every case. It does not show that such a batch must usually fail: that follows from letting the takedown win.

The review also suggested that the recovered deletes could clear calls in the hour after an upgrade. The two changes that followed have had no second reader.
