# Bug 2145: After a promotion, a restore of a dropped collection asks for no consent

State: fixed

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

A collection is backed up and dropped, and the standby copies the drop. The primary restores it and takes a row down, and is lost before the next copy. In the new cluster the same restore exits with 0 and no warning, and the row is back.

The promise is in standby.md, step 6: restoring an earlier backup needs `--accept-missing-takedowns`. backup-and-restore.md: a restore refuses unless it can prove that it knows every delete.

## Cause

`install` (internal/storage/standby/promote.go) records a lost interval only for the collections in the copied catalog. Nothing says that the cluster may have had related collections which it no longer knows.

## Fix

The catalog's record of failovers (bug 2144) also has the time in which the primary may have made collections that the standby never saw. That counts as lost for every collection which had been dropped by then, so a restore needs consent.

Such a restore now needs `--accept-missing-takedowns`, as the guide always said.

## Tests

`test_a_restore_after_a_promotion_needs_consent_for_a_copy_that_the_standby_lacks`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
