# Bug 270: one failed read in the first backup after a rollback let a restore undo a takedown

State: fixed

Found by: an independent review of ef1d3e8.

## How it showed

Row 7 was taken down in a collection and written anew in its copy. The copy was backed up, and a rollback lost that write.
One file of that backup could not be read while the next was made. A later restore under the original's name brought back the row that had been taken down, with no warning.

## Cause

A backup found a rollback by looking for the previous backup's last write in the cluster ([bug 246](bug-246-lost-write-overrules-a-takedown.md)).
It took an unreadable file for one with no writes, and later backups trusted its verdict. So the lost write overruled the takedown.

## Fix

Under [the restore rule](../handoff/restore-rule.md), no write overrules a delete. What a backup cannot read it does not know of, which can only hold more rows.
The same kind of fault remained in a restore, which passed over a manifest that it could not fetch. It now fails.

## Tests

`test_passing_error_in_the_first_backup_after_a_rollback`, and `TestARestoreFailsIfItCannotFetchAManifest`.
