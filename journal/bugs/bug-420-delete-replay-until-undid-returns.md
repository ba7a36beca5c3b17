# Bug 420: A delete that `--replay-until` undid returns when a later backup is restored in another cluster

State: fixed

Found by: an independent test of the operator's tools (O16).

## How it showed

A truncate was undone with `--replay-until`. A later backup, restored in another cluster, gave 0 of 10 rows.

## Cause

A backup counted every delete that its collection's restore had passed over as another collection's. In another cluster such a delete holds the row.

## Fix

A delete that the operator undid, under the name that the collection has, is part of its own history.
A first try counted every delete under that name, and `TestTheRule` and the random histories caught it taking a reused ID for the same collection.
A backup that 9c5d3a5 made still holds those rows, and they can be released.

## Tests

`test_O16_delete_that_was_undone_stays_undone_in_later_backups`.

## Cost

None.
