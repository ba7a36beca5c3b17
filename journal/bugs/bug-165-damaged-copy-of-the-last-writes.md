# Bug 165: a damaged local copy of the record of last writes forgot takedowns

State: fixed

Found by: the independent [review of the round's changes](../reviews/review-of-the-round.md).

## How it showed

512 bytes of a replica's copy of a large run were overwritten on its disk. Lookups then said that 32 deleted keys had never been deleted, which is the answer that lets a resent insert through.
Every merge that included the run failed, until the replica restarted.

## Cause

A run was checked as it was fetched and as it was merged, but not by a lookup, which reads one block. Nothing replaced a copy that had failed.

## Fix

Memory holds a checksum of each [block](../../internal/storage/lastwrite/run.go). A lookup that meets a wrong one, or an I/O error, fails, so the low-water mark decides. The replica then
fetches the run again, as it does when a merge finds the damage.

## Tests

`TestALookupDoesNotBelieveADamagedLocalCopy` and `TestAMergeReadsADamagedLocalCopyAgain`. No test shows it on real processes.

## Cost

The index takes 16 bytes for every 256 entries instead of 8, and a lookup checks 4 KiB for each block that it reads from disk. The time was not measured. No format changed.

## Review

An independent review found the same mistake where a merged run is read from the disk to be stored: [bug 180](bug-180-damaged-merge-replaces-its-inputs.md).
