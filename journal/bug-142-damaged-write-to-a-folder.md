# Bug 142: a write to a folder store succeeds although a bit has flipped

State: open

## How it showed

One bit of an object was changed between its write and its sync. The put succeeded, and the object was then read back with that bit wrong.
A file's own checksums catch this when it is used, but a merged delta's inputs may have been deleted by then, as in [bug 4](bug-004-upload-without-a-checksum.md). The test shows only the put.

## Cause

An S3 store checks each upload against its digest. A folder has no such check, and nothing reads a merged delta back before its inputs go.

## Fix

There is none yet. The put could read its draft back after the sync. That read must bypass the page cache to catch damage on the way to the disk.

## Tests

`TestDirDoesNotAcknowledgeAPutThatWasDamagedOnItsWay`, which is expected to fail.

## Cost

None, since nothing has changed.
