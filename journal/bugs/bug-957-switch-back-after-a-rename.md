# Bug 957: A switch back is not recognised after a rename, so the next switch loses fields

State: fixed

Found by: an independent test of the fixes of copies and switches.

## How it showed

The alias is switched, and the new collection takes the old one's name too. The alias goes back. A row is marked as sold, and copied with only its key, vector and version. The next switch passes, and the row has no state.
It keeps it without the rename, and kept it before the fix of bug 810. That breaks P28.

## Cause

`keepsNameOf` makes `NoteSwitch` ignore the switch back. The copy is then an ordinary partial update, but the switch still trusts its version.

## Fix

The catalog cannot tell this from the spare alias of bug 810, so the copy stays an ordinary edit. But `NoteSwitch` now forgets the version field, so the next switch compares every field and names the keys to copy again whole.

## Tests

`test_copy_takes_what_it_leaves_out_after_a_switch_back`.

## Cost

After such a switch back, the switch also refuses copies that changed a field on purpose.
