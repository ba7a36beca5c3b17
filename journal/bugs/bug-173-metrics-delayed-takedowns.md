# Bug 173: a read token's requests for metrics delayed takedowns

State: fixed

Found by: the independent [review of security](../reviews/review-of-security.md).

## How it showed

With a read token, 250 connections asked each log node for `/metrics` without a pause. A takedown took 3.8 s.

## Cause

Nothing limited the requests of a connection that had shown a token to the status port. Each gathers every metric, and one for the console's overview has every node do so.

## Fix

A node serves 100 requests a second for its metrics, 50 for the overview, and 200 each for its members and for the rest of the console. Others wait, in order. `/status` is cheap, and has no such limit.

## Tests

`TestACostlyPageIsServedAtALimitedRate`.

## Cost

During such a flood an honest scrape waits its turn, for up to 5 s, and an overview for up to 10 s.

## Review

It was fixed by whoever made the review of security. [A second review](../reviews/review-of-security.md#a-second-review-ordinary-work) timed a scrape and `tidewater status` during such a flood.
