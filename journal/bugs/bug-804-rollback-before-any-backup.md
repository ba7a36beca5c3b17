# Bug 804: A restore does not warn of a takedown that a rollback lost before any backup recorded it

State: open

Found by: an independent review, as part of K13.

## How it showed

A row was backed up and taken down. Every disk and the store were put back to before the takedown. A restore had the row, and gave no warning.
If a backup is made between the takedown and the rollback, the restore leaves the row out or warns.

## Cause

Neither the cluster nor the backups have any trace of the takedown. They are the same as if the cluster had only been stopped.

## Fix

None was built. These were only reasoned through:

- **Detect the rollback.** A restore reads the disks, the store and the backups. Here those have the same bytes as after a plain stop, so any rule treats the two alike.
- **Warn after every stop of the whole cluster.** That would pass the case, but the row would still come back, and the warning could name none.
- **Write each takedown to the place of the backups before acknowledging it.** That closes the gap, but gateways do not know that place, and takedowns would be refused whenever it is down.

## Tests

`test_restore_after_a_rollback_has_lost_a_takedown` is expected to fail.
