# Bug 1328: After a canary, a plain copy that races a takedown undoes it

State: fixed

Found by: the author of the check of late copies, who had kept it as a known issue.

## How it showed

A plain copy passed its check, and its key was taken down before it was written. The row showed through the canary, and a rename then gave it the name. With each copy held for 100 ms, 6 of 24 takedowns were undone.

## Cause

The check and the write were two steps. The guard of a late write lets one race a delete for 200 ms.

## Fix

The write [carries the time of its check](../api/late-copies.md#a-copy-that-races-a-takedown), and the leader leaves out a key that has been taken down since.

## Tests

`test_plain_copy_that_races_a_takedown_does_not_undo_it`. Its stateless layout passed before the cure too.

## Cost

A few lookups in the leader's tables for each key of such a write. It needs cluster version 37.
