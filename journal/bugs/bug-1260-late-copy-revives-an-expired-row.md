# Bug 1260: A late plain copy revives a row that expired only in the successor

State: fixed

Found by: [an independent review](../reviews/review-of-stamps-and-the-model.md).

## How it showed

After a switch, an edit through the alias made a row expire. A plain copy of it then landed, and the row was back.

## Cause

`endedSinceSwitch` looked only for deletes on record. A row that has expired, or whose partition was dropped, has none until it is purged.

## Fix

A row that the successor stores and does not show has ended too, as already held for the old collection.

An edit that renews the original after a canary is no listing. If its copy comes after the successor's row has expired, it is refused, and the key must be listed again through an alias.

## Tests

`test_late_plain_copy_revives_no_row_that_expired_in_the_successor` and `test_row_that_ended_in_the_successor_returns_only_by_a_listing`.
