# Bug 545: damage that an export or a backup finds is neither mended nor reported

State: fixed

Found by: an independent test of the core.

## How it showed

One bit of a base file was flipped. Every export and backup failed for the 15 s of the test, while two query nodes had the rows. If both restart, no sound copy may be left.

Promises broken: P69.

## Cause

Those readers do not call `ReportDamage`. The entry of bug 438 says so, but that bug is marked as fixed.

## Fix

The gateway reports the files that it could not read. That export or backup still fails, and the next one succeeds once the file is mended.

## Tests

`test_damage_that_an_export_or_a_backup_finds_is_mended`.

## Cost

None.
