# Bug 647: A slow gateway whose clock is mended after the others' writes rows that have already expired

State: fixed

Found by: an independent test of the core.

## How it showed

Every clock stepped back an hour for 3 s, and then all but one gateway's were put right. Under a TTL of 10 minutes, that gateway acknowledged an insert that the other never returned.
If only that gateway's clock steps, the row lives.

## Cause

`voteOf` discounts any step that a voter makes after it agreed with the gateway, even one that undoes its earlier step. Since the fix of bug 450, the logs' time is no floor for a stamp.

## Fix

A gateway remembers the steps of its own clock. A voter's step counts if it undoes some of those, to within a tenth.
Two simpler rules were ruled out by reading. If a gateway that has ever stepped could not outvote a jump, one step at boot would end that protection. Remembering only the first setting fails if that one was wrong.

## Tests

`test_slow_gateway_whose_clock_is_mended_last`.
Also `TestTheTimeIsRightThoughSomeClocksAreNot`.

## Limits

The gateway learns of the mending at its next vote, within a second. See also [what clocks cannot show](../api/one-clock-for-expiry.md#cost-and-limits).
