# Bug 1324: A plain copy that lands after its original's drop undoes a takedown

State: fixed

Found by: the author of the check of late copies, who had kept it as a known issue.

## How it showed

A row was read for a copy, and taken down. The alias was switched, and the old collection dropped. The copy then landed, and the row was back.

## Cause

The check of [late copies](../api/late-copies.md) needed the original.

## Fix

The drop notes its time in the successor. Until the horizon, a plain write to that one's own name is refused if its key has been down since before then.

## Tests

`test_plain_copy_after_its_originals_drop_undoes_no_takedown`.

## Cost

Such a write makes a dry run first, and waits if a leader cannot read its record. A key that was down at the drop must be listed again through an alias, as it had to be before the drop. It needs cluster version 37.
