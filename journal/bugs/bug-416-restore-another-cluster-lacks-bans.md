# Bug 416: A restore in another cluster lacks the bans that were made after a rename

State: open

Found by: an independent test of the operator's tools (O14).

## How it showed, and its likely cause

- Kind: a banned row returns (wrong answer). Promises: P103, P108, P251 ("no option restores a banned row"), P250.
- What happens: back up `c`; rename it; ban 4 and 5; back up again (the place now has the bans); `retire` the cluster. Restoring the first backup elsewhere exits 0 with no warning and no consent: "2 are held and 0 are banned". An upsert of 4 succeeds, and `--release 5` restores the banned row.
- Cause: internal/api/backup/sources.go `findSources` keeps the `Relative` of the *oldest* manifest for a collection that is not in the catalog. `banSources` and `checkLedgers` (bans.go) read only `s.Name`, so `bans/NEWNAME/` is never read or missed.
- Fix: take the newest manifest's names, and read the ledgers of every name that a source has had.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O14_restore_in_another_cluster_has_the_bans_made_after_a_rename`, expected to fail.
