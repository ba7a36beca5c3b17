# Bug 439: a file that the store could not read was never mended

State: fixed

Found by: an independent test of the sealed side.

## How it showed

The store answered each read of one base file with 500. Every seal failed, nothing was mended, and a restart of the last owner lost the rows.

## Cause

Only a missing, short or altered file counted as damaged. Any other error was taken for an outage.

## Fix

After a failed read, `blob.Bound` reads the cluster's ID, the object again, and the ID again. If only the object fails, the error is `ErrUnreadable`, which counts as damage. Throttling never counts. A false report costs a compaction, and never a row.

A read that hangs until its caller's deadline is still taken for an outage. That was seen once on SeaweedFS, and is not fixed.

## Tests

`test_S3_a_file_that_the_store_cannot_read_is_mended` and `TestAnObjectIsUnreadableOnlyWhileTheStoreWorks`.

## Cost

Up to three more requests for each failed read. In an outage there is one more, so the read fails later.
