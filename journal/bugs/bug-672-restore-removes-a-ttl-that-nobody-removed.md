# Bug 672: A restore removes the backup's TTL if an older backup was tried first

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A backup from before the TTL is restored, given an alias, and dropped. The newest backup, which has the TTL, is then restored. It warns that the TTL was changed to none, and exits with 0. No row expires any more.
Creating a partition in the first restore's collection, or releasing it, does the same.

## Cause

`chooseSettings` takes the settings of the last collection in place as a later change, though it had them from an older backup. Any alteration sets `ChangedIn`, which makes them count.

## Fix

A collection in place says which backup it came from. Its TTL is passed over if that backup is older than the one being restored, and has the same TTL.
If that backup is no longer in the place, the TTL counts as before, and the restore warns.

## Tests

`test_restore_keeps_a_ttl_that_nobody_removed`.

## Cost

None.
