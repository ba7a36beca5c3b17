# Bug 111: two damaged files block each other's mending, and sealing stops

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

One bit flipped in each of two regions' files. After an index node was restarted neither was mended, and nothing was sealed.
It broke P69 of [the promises](../../test/promises/promises.md).

## Cause

The compaction that mends a region reads the centroids of all the others, and so does the seal that commits it. Each failed on the other damaged file.

## Fix

Both now do without the centroids that they cannot read, and report those files. See [bug 64](bug-064-damage-found-by-a-gateway.md).

## Tests

`TestJobsDoWithoutOtherRegionsDamagedFilesAndNameThem` and `test_two_damaged_files_are_mended`.

## Cost

That of bug 64.

## Review

See [the review of damage and full disks](../reviews/review-of-damage-and-full-disks.md).
