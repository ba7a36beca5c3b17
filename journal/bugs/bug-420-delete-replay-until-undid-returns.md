# Bug 420: A delete that `--replay-until` undid returns when a later backup is restored in another cluster

State: open

Found by: an independent test of the operator's tools (O16).

## How it showed, and its likely cause

- Kind: lost data (held). Promises: P251, P96 (a collection's own history has the deletes made under its name in its cluster).
- What happens: a truncate is undone with `--replay-until`; every row is then upserted again and backed up. Restored in the same cluster that gives 10 rows. In a new cluster (disaster recovery): "0 were restored, 10 are held", **exit 0**, with a warning.
- Cause: internal/api/backup/backup.go `recordDeletes` sets `flags = known` for a settled delete, erasing the `applied` that `readCluster` gave it; `returnsTo` is true in any other cluster.
- Fix: keep `applied` for deletes made under the collection's own name, or for those that the operator chose to undo.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O16_delete_that_was_undone_stays_undone_in_later_backups`, expected to fail.
