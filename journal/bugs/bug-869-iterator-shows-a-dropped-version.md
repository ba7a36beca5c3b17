# Bug 869: An iterator that begins during a partition's drop shows a dropped version

State: fixed

Found by: a reading of the code, and then reproduced on a real cluster.

## How it showed

A drop had hidden a row, and an iterator began before the purge deleted it. The key was then listed in another partition. A later page had the dropped version.

## Cause

A later page asks only whether a key's newest version is live, since a row may have left its partition in time.

## Fix

A drop takes a timestamp from the logs as it begins, and the definition keeps it. A later page leaves out the partitions that were dropped before its snapshot.
Leaving out every dropped partition would lose rows that were moved in time, and a date from the gateway's clock would do so if that was slow.

## Tests

`test_iterator_shows_no_version_that_was_dropped_before_it_began`.

## Cost

A drop makes one more write to the logs. Only the last 64 drops keep their dates. A drop gets none before cluster version 34, or if that write takes over a second.
An iterator leaves a row out if it begins, and the row then leaves the partition, between the drop's timestamp and its change of the catalog.
