# Bug 156: a bucket at its quota may have no room to seal the deletes that would empty it

State: open

## How it showed

This is what remains of [bug 112](bug-112-full-store.md), and [an independent review](review-of-damage-and-full-disks.md) found it. A bucket of 3 MB with 60,000 rows of 8 dimensions did not drain after every row was deleted.

## Cause

Sealing a delete writes several records for its key. A folder store keeps room for them, but no node can measure a bucket's quota.

## Fix

None was tried. Raise the quota for a while. A placeholder object that is removed when deletes need its room would stand in for the folder's reserve.

## Tests

`test_deletes_free_a_bucket_of_narrow_rows` is expected to fail.

## Cost

None.
