# Bug 628: A restore revives expired rows if the TTL was removed in an earlier restore's collection

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

A row expired between two backups, and the collection was dropped before its purge. The later backup was restored, and the TTL was removed. A restore of the earlier backup then showed the row, and exited with 0.
9c5d3a5 passes the case.

## Cause

`chooseSettings` (bug 421) removed the TTL. The restored collection never had the row, so had no delete of it, and its cutoff in `Expired` was gone after the purge.

## Fix

A restore that relaxes the TTL keeps the cutoff that each earlier collection in that place had reached by its drop, or by its last backup if the cluster lacks it.

## Tests

The case of bug 628 in `test_reruns_and_restores_finds.py`, and `TestRowsThatHadExpiredByADropStayExpired`.

## Cost

A row whose backed-up version is past that cutoff counts as expired, even if it was written again after the backup. So it does in 9c5d3a5.
