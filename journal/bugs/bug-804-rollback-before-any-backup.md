# Bug 804: A restore does not warn of a takedown that a rollback lost before any backup recorded it

State: open

Found by: an independent review, as part of K13.

## How it showed

A row was backed up and taken down. Every disk and the store were put back to before the takedown. A restore had the row, and gave no warning.
If a backup is made between the takedown and the rollback, the restore leaves the row out or warns.

## Cause

Neither the cluster nor the backups have any trace of the takedown. They are the same as if the cluster had only been stopped.

## Fix

None was tried. It needs a record of takedowns that the rollback does not reach.

## Tests

`test_restore_after_a_rollback_has_lost_a_takedown` is expected to fail.
