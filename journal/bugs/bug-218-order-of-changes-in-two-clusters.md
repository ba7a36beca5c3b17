# Bug 218: a restore leaves out a row that was listed again in one cluster after its takedown in another

State: fixed by [the restore rule](../handoff/restore-rule.md). Nothing can order two clusters' changes, so the row is held, named and listed, and `--release` writes it. The test now requires all of that. The rest of this file describes the design that the rule replaced.

Found by: an independent tester of operations. It is what remains of [bug 216](bug-216-failback-lost-a-row-silently.md).

## How it showed

A collection in cluster A is restored in cluster B. Key 7 is taken down in A, and then written in B. B's backup, restored in A under any name, lacks the row. The restore lists the key, and the backup still has the row.

A row that was not written again is left out too, if A deleted its key before B's backup, although such a delete should not count. The restore lists those keys separately.
A restore in B does the same if A has a later backup in the place, for the deletes that the later backup has copied.

## Cause

The two clusters exchange no messages. If the write in B comes first and the takedown in A second, each cluster sees the same calls as in the opposite order, and with suitable clocks at the same local times.
The row must be absent in one history and present in the other. This is the argument of [bug 149](bug-149-order-of-write-and-takedown-unrecorded.md#what-remains-and-why), with a partition that never ends.

## Fix

There is none for the general case without trusting the two clusters' clocks, where an error would undo a takedown. So the takedown wins.

Two things could narrow it, and have not been tried. A backup could note the other cluster's backups that it found in the place, which would order changes that have a backup of each cluster between them.
And a collection could always keep a record of writes. It keeps one only once a restore in its own cluster has linked it to another, so the list for a backup of any other can include keys that were never written again.

## Tests

`test_failback_keeps_a_row_listed_again_in_the_other_cluster` is expected to fail.

## Cost

After a failback, the operator must check the listed keys, and write again those that should be live.
