# Bug 59: a log file that gave an I/O error was never mended

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A follower came back with a log file that gave `EIO` when read. It tried to open the log for ever, and the shard stalled when another replica restarted.

## Cause

Only a bad checksum or a missing file counted as damage. Any error from the disk was retried.

## Fix

`EIO` and `EBADMSG` from a read count as damage, so the replica joins under a new identity and copies the log. Its files stay until a leader has taken it back.
Such an error may pass, and may strike a majority at once. So a replica that has found no leader reads its files again every 5 s.

## Tests

`TestUnreadableLogIsCopiedAfresh` and `TestUnreadableLogsAreKeptWhileTheShardNeedsThem`; `test_log_file_with_a_bad_sector` on real processes.

## Cost

A passing error on one replica now costs a copy of the log. While the error lasts, force-recover refuses to act until that node is repaired or stopped ([bug 182](bug-182-unreadable-logs-were-replaced.md)).

## Review

See the [review of the log](../reviews/review-of-the-log.md).
A [later review](../reviews/review-of-the-round.md) gave `EIO` to the leader's oldest file, which was mended, and to two replicas at once, which waited and lost nothing once the error had passed.
Other errors, such as a folder in the file's place, were [bug 178](bug-178-other-errors-of-a-log-file.md).
