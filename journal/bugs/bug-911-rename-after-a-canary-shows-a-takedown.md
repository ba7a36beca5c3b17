# Bug 911: A name that passes by a rename after a canary shows a row that was taken down

State: fixed

Found by: an independent test of the fixes of later switches and iterators.

## How it showed

The application used the name of the old collection, whose only alias was a canary that had been switched. A key was deleted, and a late copy with no condition put it back in the successor.
The rename that passed the name succeeded, and the row showed under it again. The guide says that each switch is checked, and finds such copies. It is refused if the old collection has a spare alias.

## Cause

`isAhead` counts every row with no original as newer once the old collection has no alias, though its own name may still be in use.

## What was tried

Never counting such a row as newer passes this case. But it refuses an ordinary rename, in `test_later_switches_allow_the_canarys_own_changes`,
where a key is deleted under the old name and listed again through the alias. Both histories leave the same rows. To tell them apart, the successor would have to record by which name each row was written.

## Fix

The name is known when the write arrives, so the late copy is refused then: see [late copies](../api/late-copies.md), which also says what is left.

## Tests

`test_name_that_passes_by_a_rename_after_a_canary_shows_no_takedown` and its control.
