# Bug 841: A restore does not notice that bans made since its backup are lost

State: open

Found by: an independent test of upgrades and the operator's tools.

## How it showed

A key is banned after the last backup, and both copies of that file are lost. A restore exits with 0 and no warning, and the key can be written.
That is so under a new name, and under the dropped collection's own, which bug 763 refuses to other collections.

## Likely cause

`checkLedgers` in api/backup compares only with the backups' counts. It does not call `CheckBans`, which reads the cluster's (bug 770).

## Tests

`test_restore_notices_that_bans_made_since_its_backup_are_lost`.
