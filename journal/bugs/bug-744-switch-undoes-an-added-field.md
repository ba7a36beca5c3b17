# Bug 744: A switch undoes a field that was added during the change of model

State: fixed

Found by: an independent test of the fixes to definitions and switches.

## How it showed

A field with a default is added through the alias during the backfill. The switch passes, the field is gone, and a filter on its default finds no listing and gives no error.

## Cause

`CheckSettingsOf` compares properties and partitions (bug 670), but no fields. One may be left out on purpose, but hardly one that is newer than the successor.

## Fix

The switch is refused if the successor lacks a field that was added to the old collection after the successor's creation.

## Tests

`test_switch_keeps_a_field_that_was_added_meanwhile`.

## Cost

To leave such a field out, switch without the check.
