# Bug 731: A file that is slow to read is called damaged, and its backup fails

State: fixed

Found by: an independent test of the fixes of the core.

## How it showed

An S3 store answered each read of one base file after 3.5 s, and all other calls at once. `backup` failed with "damaged file", though the file was whole.
It succeeds at 0.5 s. At 3.5 s, 9c5d3a5 succeeds too, and its test takes 50 s. The failure came with the fix of bug 546.

## Cause

A first read from S3 is given up after 3 s, so the probe's answer comes only from a later attempt. By then its 16 rounds, about 4 s, are over.
`watch` then cancels the caller's read as unreadable. The late answer clears the object, but the backup has already failed.

## Fix

After 16 rounds an object is only [overdue](../../internal/storage/blob/hung.go). A reader with a minute or more waits for the probe's end, and fails only if the probe does.
An index node's job, or a read with a nearer deadline, still gives the object up as unreadable, so a slow file may be mended needlessly.

Going by deadlines alone was tried first, and brought bug 546 back: a seal's job waited for the probe.

## Cost

Other readers of a file that hangs, such as a query node that loads it, wait about 21 s on S3 and a minute in a folder, in place of 5 s.

## Tests

`test_backup_of_a_file_that_is_slow_to_read` and `TestAReaderWithTimeWaitsForASlowObject`.
