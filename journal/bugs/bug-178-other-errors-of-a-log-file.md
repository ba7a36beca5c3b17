# Bug 178: a log file that gave an error other than an I/O error was never mended

State: fixed

Found by: the independent [review of the round's changes](../reviews/review-of-the-round.md).

## How it showed

A replica came back with a folder in place of one of its log files. It reported `log_not_open`, and tried to open the log for ever.

## Cause

The fix of [bug 59](bug-059-log-file-with-a-bad-sector.md) counted only `EIO` and `EBADMSG` as damage.

## Fix

Any error from reading a log file, or from reopening the last one for writing, now [counts](../../internal/storage/raftlog/replay.go), unless a new file would fare no better.
The exceptions are a shortage of descriptors, memory or space, an interrupted call, and a read-only file system. Those are retried, and copy nothing.
As before, the files stay until a leader has taken the replica back. Until then it reads them again every 5 s, and now it also reports the error as `log_not_open`.

A query node already loads a region afresh after any failed read of its local file, and an index node has no local files.

## Tests

`test_folder_in_place_of_a_log_file` on real processes, with two replicas at once; `TestAnyErrorOfAFileButAShortageCountsAsDamage`.

## Cost

A wrong permission on one replica's file now costs a copy of the log.
If the shard's whole folder cannot be listed, there is nowhere to put a copy. That is [bug 189](bug-189-folder-that-cannot-be-listed.md), which has been fixed since.

## Review

See [the independent review](../reviews/review-of-the-last-fixes.md), which found [bug 182](bug-182-unreadable-logs-were-replaced.md).
