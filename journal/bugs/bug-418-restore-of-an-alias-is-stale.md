# Bug 418: `restore ALIAS` takes a stale backup for the newest

State: fixed

Found by: an independent test of the operator's tools

## How it showed

After a collection's name became its alias, `restore` took the last backup from before the rename: 3 of 10 rows, with exit status 0.

## Cause

A backup is filed under the collection's own name, and the restore listed only the folder of the name that was typed.

## Fix

`backup.ListUnder` adds the backups whose collection had the name as an alias when they were made. It asks the manifests, since a new cluster's catalog knows no alias.

## Tests

`test_O1_restore_finds_the_backup_that_was_made_under_the_same_name`.

## Cost

A restore reads the place's manifests once more.
