# Bug 441: A row that stops matching during a forwarded delete by filter is lost at the switch

State: open

Found by: an independent reading of the project's records (K4).

## How it showed, and its likely cause

While takedowns are forwarded, a row that stops matching during a delete by filter goes from the new collection only, so it is lost at the switch. A failed takedown may also have applied there.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K4_row_that_stops_matching_during_a_forwarded_delete`, expected to fail.
