# Bug 65: a short or missing file is not mended, though an owner has its rows

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A region's file lost its second half, or was lost altogether. A restarted query node never became ready, although the other owner had every row.
It broke P69 of [the promises](../../test/promises/promises.md).

## Cause

Only a wrong checksum counted as damage. A read past the end of a file, or of a missing one, looked like an outage of the store and was retried for ever.

## Fix

Every store reports a read past the end as `blob.ErrShort`. On S3 that is judged by the reply's status and length, so a broken connection is not taken for it.
[Package segment](../../internal/storage/segment/file.go) counts that error and a missing file as damage, which is mended as in [bug 64](bug-064-damage-found-by-a-gateway.md).

The rule of bugs 1 to 3 holds. An empty or foreign store, and a proxy's 404, give other errors. A missing file is never read as an empty one: its region is rewritten
from an owner's rows or not at all, and the old files go only once a later view is published, which a rolled-back store refuses.

## Tests

`TestAStoreThatIsNotMountedHasNoDamagedFiles`, `TestAReportOfAFileThatNoViewNeedsIsIgnored`, `test_short_or_missing_file_is_mended` and
`test_missing_delta_and_base_are_mended_for_every_role`.

## Cost

A store that wrongly says that a file is missing causes needless compactions. That was not measured.

## Review

See [the review of damage and full disks](../reviews/review-of-damage-and-full-disks.md).
