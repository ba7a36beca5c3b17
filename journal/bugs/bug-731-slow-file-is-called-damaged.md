# Bug 731: A file that is slow to read is called damaged, and its backup fails

State: open

Found by: an independent test of the fixes of the core.

## How it showed

An S3 store answered each read of one base file after 3.5 s, and all other calls at once. `backup` failed with "damaged file", though the file was whole.
It succeeds at 0.5 s. At 3.5 s, 9c5d3a5 succeeds too, and its test takes 50 s. The failure came with the fix of bug 546.

## Likely cause

A first read from S3 is given up after 3 s, so the probe's answer comes only from a later attempt. By then its 16 rounds, about 4 s, are over.
`watch` then cancels the caller's read as unreadable. The late answer clears the object, but the backup has already failed.

## Tests

`test_backup_of_a_file_that_is_slow_to_read`.
