# Bug 142: a write to a folder store succeeds although a bit has flipped

State: fixed

Found by: the independent [review of the store](../reviews/review-of-the-store.md).

## How it showed

One bit of an object was changed between its write and its sync. The put succeeded, and the object was then read back with that bit wrong.
A file's own checksums catch this when it is used, but a merged delta's inputs may have been deleted by then, as in [bug 4](bug-004-upload-without-a-checksum.md). The test shows only the put.

## Cause

An S3 store checks each upload against its digest. A folder had no such check, and nothing read a merged delta back before its inputs go.

## Fix

The [put](../../internal/storage/blob/dir.go) reads its draft back after the sync, and compares every byte before the object gets its name. A put that differs fails, and its caller still has the data.
On Linux the kernel is first asked to drop its copy of the file, so that the read comes from the disk. Elsewhere it may come from memory.

## Tests

`TestDirDoesNotAcknowledgeAPutThatWasDamagedOnItsWay` and `TestDirChecksAllOfALargePut`. Neither can show that the read bypasses the page cache.
Both fail if the put does not read its draft back.

## Cost

A folder store reads every object once as it is written. The time was not measured.

## Review

See the [independent review](../reviews/review-of-the-gaps-in-restores.md).
A [later review](../reviews/review-of-the-round.md) flipped a bit in 12 drafts of over 2 MiB while a cluster loaded 40,000 rows, and then restarted the query nodes. The nodes logged four failed read-backs, and an export had every vector intact.
