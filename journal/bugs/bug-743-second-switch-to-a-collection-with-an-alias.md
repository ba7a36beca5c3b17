# Bug 743: After a switch back, a switch is not checked if the new collection has an alias of its own

State: fixed

Found by: an independent test of the fixes to definitions and switches.

## How it showed

As in bug 673, but the new collection also has the alias `staging`. The second switch compares nothing, and a listing with no copy is lost.

## Cause

`NoteSwitch` sets `SwitchOwed` again only if the collection that was left has no alias at all, even one that never came from the old collection.

## Fix

Any name that passes from a successor back to its original sets `SwitchOwed`.

## Tests

`test_switch_is_checked_after_a_switch_back_from_a_collection_with_an_alias`.

## Cost

The next switch is checked even if only one of several aliases went back.
