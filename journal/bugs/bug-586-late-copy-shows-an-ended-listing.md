# Bug 586: A copy that lands after the switch shows a listing that was ended before it

State: fixed

Found by: an independent test of the fixes of a change of model and of import.

## How it showed

A listing is made, and then ended by setting its `ttl_field` to the past, while both copies are still embedding. The switch passes. The first copy lands, and the listing shows until the second does.

Promises broken: P127.

## Cause

`compare` calls a key alike if neither row shows, so the switch does not wait for the copy of a hidden original.

## Fix

As for bug 585, such a write creates no row whose original has expired.

## Tests

`test_listing_that_was_ended_stays_hidden_after_the_switch`.
