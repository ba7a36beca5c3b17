# Bug 1743: A copy in another cluster accepts its original's cursor

State: fixed

Found by: [an independent review](../reviews/review-of-the-feed-and-roles.md).

## How it showed

A cluster's first collection was restored, or imported from an export, as the first of another cluster. A consumer carried on there with its old cursor, and got no error.
It kept for good a row that had been written after the backup, which the copy lacked.

## Cause

A cursor named its collection by the ID and the time of creation. Each cluster numbers its collections from 1, and a copy has its original's time.

## Fix

[The cursor](../../internal/api/feed/cursor.go) has a digest of the cluster's ID too. No release had the earlier form.

## Tests

`test_a_copy_in_another_cluster_refuses_the_originals_cursor`.

## Cost

None. A cluster that starts on a copy of the whole store has the same ID, so the guide says to begin again after that.
