# Bug 216: a restore from another cluster left out live rows, and said that they were deleted since

State: fixed

Found by: an independent tester of operations.

## How it showed

A collection in cluster A was restored in cluster B. Key 7 was taken down in both, and listed again in B. B's backup, restored in A, **lacked the row**.
The restore said that it had been deleted since the backup, and named no key. No fault was needed.

## Cause

A backup has no position for a collection in another cluster. Every delete there that the backed-up collection did not reflect therefore counted as certainly later than the backup, and was never compared with the record of writes.

## Fix

Such a delete is now compared with the writes in the backed-up collection and its ancestors, which are found from the backups if the cluster does not know them. Restores order some of these changes, with no clock:

| What is known | Result |
|---|---|
| The delete came before a backup that the backed-up collection descends from | As within one cluster. The row is kept, except under the name that deleted it, where it must have been written again |
| The key was not written again, or only before a backup that the deleting collection descends from | The row is left out. If the delete may have come before the backup, and so might not count, the key is listed apart from those deleted since |
| Neither | The row is left out, and its key is listed in a warning. This is [bug 218](bug-218-order-of-changes-in-two-clusters.md) |

Rows whose order is unknown are no longer counted among those that were deleted since, in one cluster or two.
The search also no longer applies one cluster's checkpoints to another cluster's collection that has the same ID.

## Tests

The three tests that are marked with this bug in [test_two_clusters.py](../../test/regression/test_two_clusters.py). The two of a failback fail at b67bba4. The third checks that a delete which certainly came later is not called doubtful.

## Cost

A restore that meets such a delete reads the backups' copies of the record of writes. No format changed. If a backup that links two collections has been deleted, fewer changes can be ordered, so more rows are left out.
