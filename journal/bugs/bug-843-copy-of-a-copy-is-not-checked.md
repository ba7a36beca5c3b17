# Bug 843: A switch from a copy's copy that replaced the original shows takedowns again

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

This is bug 761 with one more step. The collection that replaces v1 is restored from a backup of a staging copy of v1, and that copy stays.
A row that is deleted through the alias shows again at the switch to v2. If it is restored from v1's own backup, the switch is refused.

## Cause

`Origin.Beside` is the staging copy. That is live and has shared no name, so `IsSideCopy` exempts the collection, though the one that forwarded is gone.

## Fix

`IsSideCopy` follows `Origin.Beside` back to the collection that forwarded. Every collection on the way must be live, and have shared no name with the copy.

## Tests

`test_switch_from_a_copys_copy_that_replaced_the_original_shows_no_takedown`.

## Cost

A staging copy of a copy that replaced its original takes one more call to switch to the successor.
