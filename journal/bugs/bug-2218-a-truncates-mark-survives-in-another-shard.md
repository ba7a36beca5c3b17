# Bug 2218: An import undoes a takedown, since a truncate's mark survives in another shard

State: fixed

Found by: an independent test of the last fixes. It came with the fix for bug 2191, and the known issues have its symptom.

## How it showed

A collection is truncated under a clock that is 30 s ahead, and dropped. The next of its name has two shards, and takes the same keys down. An import into a third lists them again, with no warning.

## Cause

This is from reading. With another number of shards, each inherits every key. [`withoutOverruledCauses`](../../internal/storage/lastwrite/inherit.go) sees the takedowns of only one shard, so the marks that the other has inherited survive.

## Fix

An inherited mark is judged by the own runs of all its collection's shards.
A mark still survives if the third collection has as many shards as the second, which is [bug 2219](bug-2219-a-truncates-mark-reaches-a-fourth-namesake.md).

When the number of shards changes, each new shard reads the earlier record twice, and holds that collection's own runs on disk until it has merged them.

## Tests

`test_an_import_keeps_a_takedown_that_followed_a_truncate_under_a_fast_clock`, which has a control.

## Cost

None yet.
