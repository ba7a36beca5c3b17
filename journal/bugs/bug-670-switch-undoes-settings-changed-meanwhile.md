# Bug 670: A switch undoes a TTL, a property or a partition that was set during the change of model

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

The TTL is raised through the alias during the backfill. The switch passes, the shorter TTL is back, and listings are deleted early.
Likewise `tidewater.deletes_are_bans` is lost, so an edit undoes a takedown. So are a new `ttl_field`, and a new partition that has no rows yet.

## Cause

The switch compares only rows. Nothing compares the two collections' properties or lists of partitions.

## Fix

The switch is refused if the successor lacks a partition, or if the TTL, the time zone or `tidewater.deletes_are_bans` differs and was set last in the old collection.
Refusing every difference would forbid a new model with a new TTL. Copying the settings would overrule one.

## Tests

`test_switch_keeps_a_ttl_that_was_raised_meanwhile`, `test_switch_keeps_deletes_as_bans` and `test_switch_keeps_an_empty_partition`.

## Cost

A program that leaves out an empty partition on purpose must drop it from the old collection first. Properties are compared only once the cluster version is raised.
