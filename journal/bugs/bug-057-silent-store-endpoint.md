# Bug 57: one silent S3 endpoint stopped sealing, and one stalled reply hung a starting node

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With one endpoint of three silent, a flush did not finish in a minute. A node whose first reply stopped halfway never started.

## Cause

An attempt had no timeout of its own, so it used up its caller's whole deadline, or waited for ever. Each request chose among all the endpoints at random.

## Fix

[An attempt](../../internal/storage/blob/s3_endpoint.go) is given up when no byte has moved for 3 s in a read, or 12 s in a write, and each further attempt waits twice as long.
An endpoint that fails, or is silent for 0.5 s, is tried last. A probe in the background finds out when it has recovered, so that no caller has to.

## Tests

`TestS3GivesUpOnAReplyThatStalls`, `TestS3AvoidsASilentEndpointUntilItRecovers`, `test_handoff_goes_on_when_one_store_endpoint_is_silent` and
`test_starting_node_gives_up_on_a_stalled_store_reply`.

## Cost

A put that the store takes over 12 s to answer now ends with an unknown outcome, and a read fails if the store is silent for that long three times. Speed was not measured.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
