# Bug 841: A restore does not notice that bans made since its backup are lost

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

A key is banned after the last backup, and both copies of that file are lost. A restore exits with 0 and no warning, and the key can be written.
That is so under a new name, and under the dropped collection's own, which bug 763 refuses to other collections.

## Cause

`checkLedgers` in api/backup compared only with the backups' counts, and not with the cluster's (bug 770).

## Fix

It uses both, for every name from which the restore takes bans: the target's and the aliases too. A loss is a gap, which needs consent.
At first it compared counts, so a place with as many bans which the cluster never had could hide a loss. Now the replicas repair a loss, and any that remains is a gap. See [Repairing the ledger of bans](../log/repairing-bans.md).

## Tests

`test_restore_notices_that_bans_made_since_its_backup_are_lost`, `test_other_bans_in_the_place_do_not_hide_a_loss` and `test_running_replicas_store_lost_bans_again`.

## Cost

A restore reads each of those ledgers once more.
