# Bug 421: A restore expires live rows by an old TTL, and counts them as restored

State: open

Found by: an independent test of the operator's tools (O6).

## How it showed, and its likely cause

- Kind: lost data. Promises: P96 (the counts), P224, P225.
- What happens: TTL 8 s, backup, TTL removed (or a day) before any row reaches it; all 10 rows stay live. After drop and restore: "10 were restored, 0 are held", exit 0, and the collection has 0 rows. They are not held, so there is no release, and no flag overrides the TTL. The count is wrong in the same way for any row that has expired by the backup's definition but has no delete on record.
- Trigger: plain use. (The guide does say that the collection has the backup's properties, but warns only of `deletes_are_bans`.)
- Cause: internal/api/backup/restore.go `Restore` copies `Properties.TTL`; `loadKept` and `Plan.Restored` ignore `Visible`; the purger deletes the rows as it opens.
- Fix: count and print the rows that the backup's TTL hides, exit 3 if they have no delete on record, and add a flag to restore with another TTL (or take the original's last TTL from the catalog's history).

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O6_restore_keeps_rows_that_never_expired`, expected to fail.
