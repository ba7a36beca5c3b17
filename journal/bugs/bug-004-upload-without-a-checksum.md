# Bug 4: one flipped bit in a merged delta lost its rows

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A bit flipped while a merged delta was uploaded. Its inputs were then deleted, and its regions could not be loaded after a restart.

## Cause

Only files that their writer kept in memory for other nodes were sent with a checksum. Nobody reads a merged delta before its inputs go.

## Fix

Every put to S3, and every part of a large one, carries a `Content-MD5`, and the option to leave it out is gone. A put that the store refuses as damaged is repeated.
It relies on the store to check the digest, as Amazon's and SeaweedFS do. A store that is a folder is trusted to keep what it has synced.

## Tests

`TestS3RepeatsAnUploadThatIsDamagedOnItsWay`, `TestS3` against SeaweedFS, and `test_merged_delta_that_is_damaged_on_its_way_to_the_store`.

## Cost

MD5 of every uploaded byte, about 2 ms a megabyte by an earlier measurement. The effect on loads was not measured. No format changes.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
