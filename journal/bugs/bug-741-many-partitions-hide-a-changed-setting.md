# Bug 741: With 64 partitions, a load of the new collection lets a switch undo a setting

State: fixed

Found by: an independent test of the fixes to definitions and switches.

## How it showed

`tidewater.deletes_are_bans` is set through the alias during a change of model. The new collection, which has over 64 partitions, is released and loaded.
The switch then passes, and an edit undoes a takedown, as in bug 670. The TTL and the time zone have the same check.

## Cause

A load or a release touches one part for each partition, which fills the 64 records. `touchedIn` then takes the last forgotten touch for that of every property, so each seems to have been set last in the new collection.

## Fix

The records of the TTL, the time zone, `deletes_are_bans` and added fields are never forgotten.

## Tests

`test_switch_keeps_deletes_as_bans_after_a_load`.

## Cost

Up to 67 more records in a definition.
