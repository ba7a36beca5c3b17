# Bug 647: A slow gateway whose clock is mended after the others' writes rows that have already expired

State: open

Found by: an independent test of the core.

## How it showed

Every clock stepped back an hour for 3 s, and then all but one gateway's were put right. Under a TTL of 10 minutes, that gateway acknowledged an insert that the other never returned.
If only that gateway's clock steps, the row lives.

## Likely cause

`voteOf` discounts any step that a voter makes after it agreed with the gateway, even one that undoes its earlier step. Since the fix of bug 450, the logs' time is no floor for a stamp.

## Tests

`test_slow_gateway_whose_clock_is_mended_last`.
