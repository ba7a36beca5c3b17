# Bug 911: A name that passes by a rename after a canary shows a row that was taken down

State: open

Found by: an independent test of the fixes of later switches and iterators.

## How it showed

The application used the name of the old collection, whose only alias was a canary that had been switched. A key was deleted, and a late copy with no condition put it back in the successor.
The rename that passed the name succeeded, and the row showed under it again. The guide says that each switch is checked, and finds such copies. It is refused if the old collection has a spare alias.

## Likely cause

`isAhead` counts every row with no original as newer once the old collection has no alias, though its own name may still be in use.

## Tests

`test_name_that_passes_by_a_rename_after_a_canary_shows_no_takedown`, which is expected to fail, and its control.
