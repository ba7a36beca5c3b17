# Bug 451: A gateway with a slow clock shows expired rows

State: fixed

Found by: an independent reading of the project's records (K21).

## How it showed, and its cause

A gateway whose clock was a minute slow showed an auction 8 s after its end, because each gateway hid rows by its own clock.

## Fix

Reads hide rows by [one clock](../api/one-clock-for-expiry.md), in which the stream nodes outvote a gateway.

## Tests

`test_K21_a_gateway_with_a_slow_clock_shows_no_expired_row`. Also `TestTheTimeIsRightThoughSomeClocksAreNot`.
