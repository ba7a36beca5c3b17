# Bug 182: log files that were only unreadable were replaced, although they held the only copies of writes

State: fixed

Found by: an independent review of the fix of bug 178.

## How it showed

An independent review of [bug 178](bug-178-other-errors-of-a-log-file.md) restarted stream nodes with no permission to read their log files, as after an upgrade with the wrong owner.

- In a shard that had once been through a forced recovery, the two replicas with the latest writes could not read their files, and the third was behind. Both deleted their files at once, and reported no problem.
  An acknowledged insert and an acknowledged takedown were gone, and restoring the permissions did not bring the shard back.
- With all three replicas unreadable, `force-recover --accept-data-loss` started an empty log and had all the files deleted. It printed the interval that might be lost, but said that no replica was missing, and nothing of the error.

Both had been possible with an I/O error since the fix of [bug 59](bug-059-log-file-with-a-bad-sector.md). The fix of bug 178 extended them to errors that readily strike every replica at once.

## Cause

A replica that cannot read its files starts as an empty one in the first epoch. A peer's answer from a later epoch made it write a checkpoint, which replaces the files.
It also described itself to force-recover as empty.

## Fix

Such a replica [writes nothing](../../internal/storage/raftlog/recovery.go) on hearing of an epoch, so its files stay until a leader has taken it back.
Until then it [answers force-recover with the error](../../internal/role/stream/force.go). The command then refuses to act and names the node and the file, as it does for any running node that it cannot consult.

## Tests

`TestUnreadableLogsAreKeptInAShardThatWasOnceForced` and `TestAReplicaThatCannotReadItsLogRefusesInspection`. Both scenes were also played once on real processes, before and after the fix.

## Cost

To give up a log that will never be readable, an operator must first stop its node, or remove the shard's folder there. No format or message changes.
