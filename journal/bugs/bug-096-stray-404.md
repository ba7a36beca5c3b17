# Bug 96: a drop behind a proxy that answered 404 was acknowledged and dropped nothing

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A gateway reached the store through a proxy that had lost its routes. It concluded that the catalog had not changed, and that the collection did not exist.

## Cause

The S3 library makes up the code `NoSuchKey` for any 404, and the store believed it. The same let a backup miss rows, in bug 3.

## Fix

A 404 means that an object or a bucket is missing only if its body is an S3 error that says so. Any other is a failed attempt, and is repeated at the next endpoint.
A node also confirms each absence by reading the store's ID: see [bug 2](bug-002-store-empty-for-a-while.md).

## Tests

`TestS3BelievesOnlyItsOwn404`, `test_drop_behind_a_proxy_that_answers_404` and `test_backup_behind_a_proxy_that_answers_404`.

## Cost

A proxy that replaces the bodies of the store's own 404 replies can no longer be used.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
