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

## Tests

`test_relisting_by_a_caller_that_does_not_retry_rate_limits` and `TestTheUploadOfABatchDoesNotCountAsItsSleep`.
`test_relisting_by_a_caller_that_cannot_be_challenged` and `test_relisting_in_a_batch_that_is_slow_to_encode` are expected to fail.

## Cost

A challenged insert or drop gets a gRPC error instead of code 8, so a proxy counts it as a failed call. A call that passes is held for longer by the time that its upload took.

## Review

An [independent review](review-of-the-challenge.md) checked both arguments against the source of pymilvus 3.0.2, and agrees with both.

- **`_async=True`.** The request is sent before the option is read, and the caller never resends. So the first answer is final, and must be the same in both histories.
  Holding the call shows nothing, since both callers wait. Applying it once its caller has failed to return would undo a takedown whenever a retrying process died.
- **The slow batch.** The sums are right, and the rows are encoded inside the retry loop. There is a fourth way round: with an empty schema cache, an attempt sends `DescribeCollection`
  between its sleep and its encoding. But the cache stays empty across a sleep only if that call has used up its own 75 retries, which takes over three minutes a round, or all of a timeout. Any other thread may also send that call, or fill the cache.

The second argument shows that no gateway can be right in every case. It does not show that such a batch must usually fail: that follows from letting the takedown win.

One case is not shown to be impossible. For an hour after an upgrade, an `_async=True` write fails even if it is a fresh key's insert or a first takedown. The recovered deletes
could clear those, if a recovered run said how far back it is complete. That has not been tried.
