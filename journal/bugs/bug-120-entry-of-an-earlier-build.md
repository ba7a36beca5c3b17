# Bug 120: a log of an earlier build caused panics, and no error about its version

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A stream node that started on a log written by 5685f9e panicked again and again with "malformed encoding".

## Cause

Between that commit and 624ed7e, entries and snapshots gained fields and kept their version numbers.

## Fix

The numbers cannot be changed now, because the logs of 624ed7e bear them and must still open. So when a log is opened, its snapshot and its first and
last entries are decoded (`shard.CheckVersion`). If one has an unknown version, or a known one and the earlier layout, the replica does not start, and writes nothing.
The node's status shows `log_not_open`, with an error that names what the log has, what the program reads, and how to move the data.
A test now pins an entry's bytes, so that its layout cannot change unnoticed again.

## Tests

`TestEntryOfAnEarlierBuild`, `TestLogOfAnEarlierBuildIsRefusedWhenOpened` and `TestLayoutOfAnEntryChangesOnlyWithItsVersion`. By hand, a cluster of 5685f9e was
refused with no panic, and one of 624ed7e opened with its row.

## Cost

A snapshot and two entries are decoded once more at each start. This was not measured. No format changed.

## Review

See the [review of the log](../reviews/review-of-the-log.md).
A [later review](../reviews/review-of-the-round.md) started this build on three machines' folders from 5685f9e, and ran force-recover. It refused, no log file changed, and 5685f9e then served every row again.
