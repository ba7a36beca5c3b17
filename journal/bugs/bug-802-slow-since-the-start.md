# Bug 802: A gateway that started while every clock was slow, and is mended last, writes rows that expire early

State: fixed

Found by: a reading of the fix of bug 647.

## How it showed

All clocks agreed from the start, and then all but one gateway's were put forward an hour. Under a TTL of 10 minutes, that gateway acknowledged an insert that the other never returned.
If all are put forward together, the row lives.

## Cause

`voteOf` discounts a voter's step unless it undoes one that the gateway's own clock made. This gateway has made none, so it sees just what a right gateway sees when the stream nodes jump ahead.

## Fix

A gateway that discounts a step ahead now asks the other gateways and up to five other nodes. If any gateway or half of them all share the step, it stamps rows by the later time.
If none answers, it does so only if one of the silent is a gateway, or if it did at the last vote.
It still hides rows by its own clock, so neither story loses a row. Stamping late after every step would keep rows too long whenever the stream nodes alone jump, which was bug 450.
See [one clock for expiry](../api/one-clock-for-expiry.md).

## Tests

`test_every_clock_has_been_slow_since_the_gateway_started` and `TestAStepAheadThatOthersShareIsDoubted`.

## Cost

If the others have all jumped wrongly, the right gateway's rows live too long by the size of the jump, as theirs do. If they were mended, the slow gateway goes on showing rows for too long, as it did before.
