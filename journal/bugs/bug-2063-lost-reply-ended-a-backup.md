# Bug 2063: One lost reply ended a backup

State: fixed

Found by: an independent test of long jobs on a store like S3 (J2).

## How it showed

A put was stored, and its reply was lost. The backup exited with "exists, perhaps from an attempt whose reply was lost".

## Cause

The second attempt found the name taken, and nothing settled by whom.

## Fix

`blob.Patient` reads the object back. The same bytes are a success, and others are `ErrExists`, after which a backup takes a later name as before. A first attempt that finds the name taken is never read back, so two backups of one instant still part ways.

## Tests

`TestALostReplyIsSettledByReadingBack`.

## Cost

One read for each lost reply.
