# Bug 869: An iterator that begins during a partition's drop shows a dropped version

State: fixed

Found by: a reading of the code, and then reproduced on a real cluster.

## How it showed

A drop had hidden a row, and an iterator began before the purge deleted it. The key was then listed in another partition. A later page had the dropped version.

## Cause

A later page asks only whether a key's newest version is live, since a row may have left its partition in time.

## Fix

A drop takes a timestamp from the logs once it has hidden the rows, and the definition keeps it. A later page leaves out the partitions that were dropped before its snapshot.
Leaving out every dropped partition would lose rows that were moved in time. So would a date from a slow clock, and so did one from before the drop (bug 912).

## Tests

`test_iterator_shows_no_version_that_was_dropped_before_it_began` and `test_iterator_that_begins_before_a_drop_has_its_date`.

## Cost

Only the last 64 drops keep their dates, and none gets one before cluster version 34.
An iterator's first page first dates any drop that has no date yet, and fails if it cannot. So during a drop that page may need the object store.
Before that, one that began between the hiding and the date counted as older than the drop, and could still show the dropped version.
