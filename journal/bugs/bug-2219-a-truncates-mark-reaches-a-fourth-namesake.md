# Bug 2219: An import into a fourth namesake undoes a takedown, since a truncate's mark survives

State: open

Found by: an independent test of the cure of bug 2218. The build from before the cure of bug 2191 keeps the takedowns.

## How it showed

Four collections have one name in turn, with one, two, two and one shards. The first is truncated under a clock that is 30 s ahead, and the second takes the same keys down. An import into the fourth lists them again, with no warning.

## Cause

This is from reading. With as many shards as the second, each shard of the third [inherits](../../internal/storage/lastwrite/inherit.go) from only one. So it keeps the marks of keys that it does not own, and the fourth merges those by time.

## Fix

None yet. To read every sibling's record would multiply the cost of each reuse of a name. Record in an inherited run that it holds other shards' keys, and read the siblings only then.

## Tests

`test_an_import_into_a_fourth_namesake_keeps_a_takedown_that_followed_a_truncate_under_a_fast_clock`, which has a control.

## Cost

None yet.
