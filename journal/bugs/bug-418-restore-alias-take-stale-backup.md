# Bug 418: `restore ALIAS` can take a stale backup for the newest

State: open

Found by: an independent test of the operator's tools (O1).

## How it showed, and its likely cause

- Kind: lost data. Promises: P217 (every command takes an alias), P249 (the newest backup is chosen).
- What happens: `backup listings PLACE` through an alias succeeds and does not say that it went to `listings_v1/`. `restore listings PLACE --as x` then says "there is no such backup". Worse, if `listings` was once a collection's own name (the usual way to adopt an alias: rename to `listings_v1`, add the alias `listings`), the restore takes the last backup from *before the rename* as the newest and exits 0: 3 of 10 rows, no warning. Every later nightly backup is passed over.
- Trigger: plain use; no fault.
- Cause: cmd/tidewater/restore.go `restoreCommand` calls `backup.List(store, job.Collection)` with the typed name, while `Manifest.path` (internal/api/backup/manifest.go) files a backup under the resolved name.
- Fix: resolve the name through the catalog and through the manifests' `Naming` (Aliases, FormerNames); refuse without `--backup` if a related backup in the place, made while the collection had that name as an alias, is newer (`Plan` already lists them in `p.backups`). Have `backup` print the folder.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O1_restore_finds_the_backup_that_was_made_under_the_same_name`, expected to fail.
