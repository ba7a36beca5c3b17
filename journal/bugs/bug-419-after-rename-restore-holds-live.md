# Bug 419: After a rename, a restore holds live rows, and releases are refused

State: open

Found by: an independent test of the operator's tools (O15).

## How it showed, and its likely cause

- Kind: lost data (held). Promises: P96, P114, P218; the table in docs/operate/backup-and-restore.md ("deleted and listed again in the collection, before the backup: Restored").
- What happens: (a) rows deleted and relisted, backup, rename, backup; in another cluster the newest backup restores 8 of 10, exit 0 with a warning. (b) In one cluster, renaming the original makes a copy's backup lose its relisted rows. (c) After `staging` is renamed, `--release 1` says the key has "been written or deleted since the restore", which is false, and exits 0; the row cannot be released.
- Cause: a delete's identity includes its collection's *name* (internal/api/backup/deletion.go `collection`; `deleteSet.each` merges flags only if `in` is equal). Under a second name it has lost `known`, `applied` and `settled`. `Plan.adder` mends only the backed-up collection, and only if the catalog has it.
- Fix: identify by cluster, ID and creation time, and keep names for display.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O15_restore_in_another_cluster_keeps_rows_relisted_before_a_rename`, `test_O15_rename_of_a_related_collection_holds_no_more_rows`, `test_O15_rename_of_a_related_collection_stops_no_release`, expected to fail.
