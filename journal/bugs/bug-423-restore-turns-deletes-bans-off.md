# Bug 423: A restore turns `deletes_are_bans` off

State: fixed

Found by: an independent reading of the project's records (K10).

## How it showed

`deletes_are_bans` was set after a backup. In the restored collection a delete was no ban, so a queued edit undid it.

## Cause

The restore copied the backup's properties.

## Fix

The property is on if it was on at the backup or at the last. See [the design](../handoff/settings-after-a-backup.md).

## Tests

`test_K10_deletes_are_still_bans_after_a_restore`.

## Cost

None.
