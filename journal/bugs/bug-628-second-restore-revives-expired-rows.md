# Bug 628: A restore revives expired rows if the TTL was removed in an earlier restore's collection

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

A row expired between two backups, and the collection was dropped before its purge. The later backup was restored, and the TTL was removed. A restore of the earlier backup then showed the row, and exited with 0.
9c5d3a5 passes the case.

## Likely cause

`chooseSettings` in internal/api/backup/settings.go (bug 421) removes the TTL. The restored collection never had the row, so has no delete of it, and its cutoff in `Expired` is gone after the purge.

## Tests

The case of bug 628 in `test_reruns_and_restores_finds.py`.
