# Bug 58: a full disk ends any process that has the meta role, with all its other roles

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Another program filled the disk of a node with the meta role. The process ended, with its gateway, logs and regions. A meta node that was started on a
full disk panicked. It broke P68 of [the promises](../../test/promises/promises.md).

## Cause

The embedded etcd exits or panics when a write to its log or its database fails, and its database took space only as it grew.

## Fix

See [scratch.go](../../internal/cluster/meta/scratch.go). A member starts only when its folder has 22 MiB free, and until then the status shows `etcd_failed`.
It then allocates two log files and its database in advance, so it goes on working on a disk that fills later.

A write can still fail: at a snapshot, every 10,000 entries, or on a file system that copies on write. etcd's fatal errors now go to a hook that blocks the failing
goroutine. That incarnation is cut off from its clients and peers, and a new one replaces it as after any restart. No member ever reads an earlier one's files, so nothing is lost.

## Tests

`TestAMemberThatMeetsAFatalErrorIsReplaced`, `TestAFailedLeaderDoesNotHoldUpTheOthers`, `TestAMemberWaitsForAFolderThatItCannotUse`,
`test_node_survives_a_disk_that_another_program_keeps_full`, `test_full_disk_does_not_end_a_node_that_runs_etcd` and
`test_meta_node_that_starts_on_a_full_disk_waits_for_room`. The `full-disks` scenario no longer lets the meta node exit.

## Cost

etcd's log files are 8 MiB instead of 64 MB. An abandoned incarnation keeps its goroutines, its memory and its database file, of about 8 MiB, until the process ends.
So the pause before the next doubles, up to a minute, while failures follow one another. [Bug 175](bug-175-failed-etcd-members-leaked.md) measured the memory, and bounded it.

## Review

See [the review of damage and full disks](../reviews/review-of-damage-and-full-disks.md).
