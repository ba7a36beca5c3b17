# Bug 315: an older version brought back an expired row

State: fixed

Found by: an [independent review](../reviews/review-of-edits-and-names.md). No release had it.

## How it showed

Version 2 of an auction set its `ttl_field` to the past. Version 1 then arrived with a `write_condition`, and was inserted. Seconds later, after the purge, it would have been skipped.

## Cause

An edit read only visible rows, so a hidden one counted as a key that had never had a row. It also never checked that the gateway's definition, and so its TTL, was current.

## Fix

An edit reads hidden rows too, and takes them as deleted, by a definition as new as its snapshot. Under a `ttl_field` that read is Strong.

## Tests

`test_takedowns_of_every_kind_outlast_a_switch`.
