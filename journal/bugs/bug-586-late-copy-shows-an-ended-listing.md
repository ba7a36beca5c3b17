# Bug 586: A copy that lands after the switch shows a listing that was ended before it

State: open

Found by: an independent test of the fixes of a change of model and of import.

## How it showed

A listing is made, and then ended by setting its `ttl_field` to the past, while both copies are still embedding. The switch passes. The first copy lands, and the listing shows until the second does.

Promises broken: P127.

## Likely cause

`compare` calls a key alike if neither row shows, so the switch does not wait for the copy of a hidden original.

## Tests

`test_listing_that_was_ended_stays_hidden_after_the_switch`.
