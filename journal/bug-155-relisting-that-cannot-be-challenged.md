# Bug 155: a relisting fails if its caller cannot answer a challenge

State: open

## How it showed

This is what remains of [bug 137](bug-137-honest-calls-fail-the-challenge.md). A key is deleted, and pymilvus lists it again with `_async=True`, with `retry_on_rate_limit=False`, or in a batch that takes over 1.6 s to encode.
The call fails with a clear error. So does such a load of the same auto-ID rows into a collection that was created anew, if any delete followed the first load.
The fixes of bugs 124 and 138 widened this: the delete may now be of any age, and a timeout no longer spares the call.

## Cause

The call has the same bytes and headers as the retry of an insert from before the takedown. Only the client's answer to a challenge tells them apart, and these callers give none in time.

## Fix

None was tried. For a caller that never answers, one of the two histories must get the wrong answer, and we let the takedown win. A slow batch does answer, so that case may have a fix.
A [retry ID](../docs/compatibility.md#retry-ids) avoids the challenge, except with auto IDs.

## Tests

`test_relisting_by_a_caller_that_cannot_be_challenged` is expected to fail.

## Cost

None.
