# Bug 802: A gateway that started while every clock was slow, and is mended last, writes rows that expire early

State: open

Found by: a reading of the fix of bug 647.

## How it showed

All clocks agreed from the start, and then all but one gateway's were put forward an hour. Under a TTL of 10 minutes, that gateway acknowledged an insert that the other never returned.
If all are put forward together, the row lives.

## Cause

`voteOf` discounts a voter's step unless it undoes one that the gateway's own clock made. This gateway has made none, so it sees just what a right gateway sees when the stream nodes jump ahead.

## Fix

None was built. Following the voters, or stamping no earlier than the logs' time, would keep rows too long after such a jump, which was bug 450. A vote among gateways would help only where there are several.
See [one clock for expiry](../api/one-clock-for-expiry.md).

## Tests

`test_every_clock_has_been_slow_since_the_gateway_started` is expected to fail.
