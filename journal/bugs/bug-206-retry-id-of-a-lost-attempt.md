# Bug 206: a pymilvus retry with a retry ID undid a takedown if its first attempt had been lost

State: fixed

Found by: an independent tester of the clients.

## How it showed

An upsert with a retry ID was lost in a load balancer. Its row was taken down a second later. The connection broke, pymilvus resent the call, and the row came back. Without the ID it was stopped.

## Cause

The gateway took an ID that the shard had not seen for a new call. But an attempt that never arrived leaves no ID, and pymilvus and the Go SDK give each attempt a new send time.

## Fix

pymilvus's request ID may now end with the time at which the call was made. That and the attempt's send time are by one clock, so they give the call's age exactly, and an insert fails if a key was deleted since.
An ID without that time still applies at most once, and its insert is challenged if a key was deleted within the five minutes that an ID can live. A Go retry with an ID is stopped in that case.

## Tests

`test_pymilvus_retry_whose_first_attempt_was_lost`, in both forms, and `test_relistings_with_a_retry_id`, which checks that ordinary work goes on. The Go SDK was not run.

## Cost

An ID of the old form no longer spares such a relisting the challenge, so it takes about 130 ms, and fails with `_async=True`. A caller must add the time, as [the guide](../../docs/guide/retries.md#send-a-retry-id) now does. `test/sdk` does too.

## Review

An independent tester found that a late call, which the fix of bug 208 has challenged, lost the date of its ID and could undo a takedown. It now keeps that date: `test_application_repeats_a_dated_id_that_is_then_delayed`.
The Go SDK's retry with an ID across a drop held. The date's margin of 100 ms may widen the 200 ms in which an insert races a delete to 300, which was not tried.
A further tester found that keeping only the ID's date left out the time in transit, so that a takedown could be undone on a slow link. The earlier of the two dates now counts: `test_pymilvus_dated_id_on_a_slow_link`.
