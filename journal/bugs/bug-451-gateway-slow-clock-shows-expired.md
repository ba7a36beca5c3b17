# Bug 451: A gateway with a slow clock shows expired rows

State: open

Found by: an independent reading of the project's records (K21).

## How it showed, and its likely cause

`st_dwithin` misjudges the inside of a shape across the 180th meridian. A gateway with a slow clock shows expired rows.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K21_a_gateway_with_a_slow_clock_shows_no_expired_row`, expected to fail.
