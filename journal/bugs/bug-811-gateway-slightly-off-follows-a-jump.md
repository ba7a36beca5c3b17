# Bug 811: A gateway whose clock is 0.3 s off follows a jump of the stream nodes' clocks

State: fixed

Found by: an independent test of the core.

## How it showed

A gateway agreed with the stream nodes, and was then 0.3 s slow. Their clocks jumped an hour back. Under a TTL of 10 minutes, it acknowledged an insert that no gateway returned once the clocks were mended.
After a jump ahead it hid live rows, and its delete by filter missed a row, which showed again later. A gateway that is not off does neither.
That breaks P62, P14 and P46.

## Cause

`voteOf` discounts a jump only if that explains the whole lead to within 100 ms. It does not subtract the jump from the lead, and keeps no origin for a voter that never agreed.

## Fix

A voter's origin is kept from its first answer. A step that explains nine tenths of its lead is subtracted, and the rest is its vote. A move of its origin that leaves the lead as it was is no step.

## Tests

`test_gateway_that_is_slightly_off_does_not_follow_a_jump`. `TestTheTimeIsRightThoughSomeClocksAreNot` has two more stories.

## Cost

A gateway that is off by more than a tenth of the jump still follows it, since it cannot tell that from a mending of the voters.
