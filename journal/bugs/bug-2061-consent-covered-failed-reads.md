# Bug 2061: A blip widened an accepted gap, and takedowns came back

State: fixed

Found by: an independent test of long jobs on a store like S3 (J9). The case of the name's takedowns came from the survey that followed.

## How it showed

A restore was refused for one gap, and repeated with `--accept-missing-takedowns`. The place answered three 503s. All 500 taken-down rows were back, with exit 0.

## Cause

The flag accepts every gap, and a failed read made one. That was so for the other backups' copies of deletes, for the backup's own list, for the cluster's record, and for the record of a retired cluster.
The gateway also turned any error at all into a gap while it read the takedowns under the target's name. A place that was unmounted part of the way through made all its files look lost.

## Fix

As for [bug 2060](bug-2060-backup-took-failed-reads-for-gaps.md). Some calls rightly excuse logs that do not answer, and get errors from too many layers to sort them. Those use `blob.WatchReads`, and fail if any read of the store did.
A file of the place counts as lost only if the backup's own can still be read.

## Tests

`TestEachFailedReadGivesTheRightResultOrAnError`, `TestAPlaceThatIsUnmountedPartOfTheWayLeavesNoGap`, `TestOnlyReadsThatShowNothingAreWatched` and `test_consent_does_not_cover_a_record_that_the_store_refuses`.

## Cost

Consent no longer gets a restore past a file that can never be read. The operator deletes that file first.

## What is left

The flag still accepts whatever gaps the second run finds. If a related collection's logs stall between the two runs, that is a new gap, and it is printed only after consent.
