# Bug 1222: A restore under a name ignores the takedowns of a holder that was itself restored

State: fixed

Found by: [an independent review](../reviews/review-of-names-and-imports.md), from the gaps that the cure's author had listed.

## How it showed

`c` was restored from its own backup, and then had a takedown. After its drop, a backup of the rebuild `v2` was restored as `c`. The row was back, with no warning.

## Cause

The check of a name's takedowns left out every holder that had been restored, taking it for a test's copy. Any collection that has been through a recovery is such a holder.

## Fix

Those holders count like any other. Their rows are held, and `--ignore-deletes-in NAME` says that the deletes were a test's.

## Tests

`test_a_restore_under_a_name_holds_the_takedowns_of_a_holder_that_was_itself_restored`.

## Cost

A scratch name that takes backups of different collections, with keys in common, needs that flag if its tests delete rows.
