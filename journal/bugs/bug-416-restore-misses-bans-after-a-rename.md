# Bug 416: a restore in another cluster drops the bans made after a rename

State: fixed

Found by: an independent test of the operator's tools

## How it showed

A backup from before a rename was restored elsewhere. Keys that had been banned since could be written and released.

## Cause

For a collection that is not in the catalog, the restore read the ledger of the name in the oldest manifest.

## Fix

It reads and checks the ledger of the name that follows the most renames. The oldest description stays for other uses, since `Origin.Replayed` is keyed by its name.

## Tests

The `test_O14_*` regression cases.

## Cost

None.
