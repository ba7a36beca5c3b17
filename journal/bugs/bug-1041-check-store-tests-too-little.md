# Bug 1041: `check-store` passed a store whose multipart uploads overwrite objects

State: fixed

Found by: an independent test with outside reports of S3's imitations.

## How it showed

A mock ignored `If-None-Match` when it completed a multipart upload, as some imitations of S3 have. Objects over 16 MiB take that path. The check passed it.

## Cause

It tried only small puts, whole reads and deletes.

## Fix

It now tries every kind of request that Tidewater relies on. Multipart uploads race against plain puts, and a part with a wrong digest must be refused.
An object of three parts is read whole and by ranges. A listing of two pages must have every new object, and neither it nor a read may have a deleted one.

## Tests

`TestVerifyTellsEachFlawOfAStore`, with a mock for each flaw. `TestS3` runs the check on SeaweedFS, which passes.

## Cost

The check writes and deletes 1,001 small objects and one of 16 MiB. With 20 races it took 10 s on SeaweedFS, on a busy machine.
