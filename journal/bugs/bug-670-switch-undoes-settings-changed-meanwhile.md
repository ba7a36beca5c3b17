# Bug 670: A switch undoes a TTL, a property or a partition that was set during the change of model

State: open

Found by: an independent test of the operator's tools.

## How it showed

The TTL is raised through the alias during the backfill. The switch passes, the shorter TTL is back, and listings are deleted early.
Likewise `tidewater.deletes_are_bans` is lost, so an edit undoes a takedown. So are a new `ttl_field`, and a new partition that has no rows yet.

## Likely cause

The switch compares only rows. Nothing compares the two collections' properties or lists of partitions.

## Tests

`test_switch_keeps_a_ttl_that_was_raised_meanwhile`, `test_switch_keeps_deletes_as_bans` and `test_switch_keeps_an_empty_partition`.
