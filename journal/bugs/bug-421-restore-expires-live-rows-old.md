# Bug 421: A restore expires live rows by an old TTL, and counts them as restored

State: fixed

Found by: an independent test of the operator's tools (O6).

## How it showed

A TTL was removed after a backup, before any row had reached it. The restore said that 10 rows were restored, and the collection had none.

## Cause

The restore copied the backup's TTL, and counted the rows that it loaded.

## Fix

It takes a later TTL that spares rows, and counts expired rows as held. See [the design](../handoff/settings-after-a-backup.md).

## Tests

The `test_O6_*` regression cases, and `TestARestoreTakesALaterTTLOnlyIfThatSparesRows`.

## Cost

None.
