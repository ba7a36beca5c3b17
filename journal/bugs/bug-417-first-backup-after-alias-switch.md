# Bug 417: The first backup after an alias switch copies no deletes

State: fixed

Found by: an independent test of the operator's tools (O17).

## How it showed

Two rows were deleted through an alias, one on each side of a switch, and the alias was backed up. In another cluster, the backup before that restored both.

## Cause

Being related is one-way. The old collection's restore reads the new one's deletes, but the new one's backup did not look for the backups that depend on it.

## Fix

A backup also lists, and copies the deletes and bans of, the relatives of every backup in the place whose restore would read it. They stay out of its own list of known deletes.

## Tests

`test_O17_backup_after_a_switch_copies_the_deletes_since_the_one_before`, and a story in `TestARestoreHoldsTheTakedownsOfANameThatMoved`.

## Cost

One more call to the gateway for each such collection.
