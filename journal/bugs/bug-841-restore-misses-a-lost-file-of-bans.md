# Bug 841: A restore does not notice that bans made since its backup are lost

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

A key is banned after the last backup, and both copies of that file are lost. A restore exits with 0 and no warning, and the key can be written.
That is so under a new name, and under the dropped collection's own, which bug 763 refuses to other collections.

## Cause

`checkLedgers` in api/backup compared only with the backups' counts, and not with the cluster's (bug 770).

## Fix

It uses both, for every name from which the restore takes bans: the target's and the aliases too. A loss that the place does not make up for is a gap, which needs consent.
It compares counts, so a place that has as many bans which the cluster never had can still hide a loss.

## Tests

`test_restore_notices_that_bans_made_since_its_backup_are_lost`.

## Cost

A restore reads each of those ledgers once more.
