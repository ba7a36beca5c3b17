# Bug 441: A row that stops matching during a forwarded delete by filter is lost at the switch

State: fixed

Found by: an independent reading of the project's records (K4).

## How it showed, and its cause

While takedowns are forwarded, a row that stops matching during a delete by filter goes from the new collection only, so it is lost at the switch. A failed takedown may also have applied there.

## Fix

A takedown applies in the old collection first, and only the keys that it took down are forwarded. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_K4_row_that_stops_matching_during_a_forwarded_delete`.
