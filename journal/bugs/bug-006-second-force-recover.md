# Bug 6: a second force-recover said that nothing was lost, and lost writes

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

force-recover went on from one replica, which acknowledged a delete. After a power cut only the other two returned. A second
force-recover resumed their log, said "Nothing is lost", and brought the row back. When the first replica returned, its higher
epoch made them discard what they had acknowledged since.

## Cause

Only the forced replica knew of the new epoch.

## Fix

The command writes the epoch into the log's [record](bug-005-old-disk-and-replaced-replica.md) in the object store before it forces
anything. A replica of an earlier epoch that reads this takes no part in Raft, whoever answers it. It keeps its log until a replica of the
new epoch speaks, because that epoch's only copy may be lost, and the old log is then the best there is. A second force-recover
that can reach only such logs needs `--accept-data-loss`, says that an earlier one went on without them, and records a higher epoch still.

## Tests

`TestLogsFromBeforeAForceAreKeptButNeverResumed`, `TestRecordFencesAMajorityThatIsCutOff` and the random
`TestRepeatedRecoveriesKeepOneHistory` in `internal/storage/raftlog`; `test_force_recover_after_an_earlier_one` and
`test_force_recover_on_logs_that_an_earlier_one_left_behind` on real processes.

## Cost

If the command is interrupted between the record and the order, the shard waits until it is run again with `--accept-data-loss`, even if the missing
nodes return. The request to inspect a replica and its reply carry the record (protocol version 29). Speed was not measured.

## Review

See the [review of the log](../reviews/review-of-the-log.md).
