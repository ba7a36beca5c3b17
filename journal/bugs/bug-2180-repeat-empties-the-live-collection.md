# Bug 2180: `repeat-takedowns` empties the collection that an alias has moved to

State: fixed

Found by: an independent test of the fixes for bugs 2140 to 2147. It came with the fix for bug 2144.

## How it showed

In the lost interval the primary switches an alias, and deletes the rows of the collection that it left. The operator makes the same switch in the new cluster, as the guide asks. The command then deletes those keys in the collection that the alias now means, with no warning.

## Cause

`repeat` in [promotion.go](../../internal/api/admin/promotion.go) gives the later holder of a name all the lost deletes and bans of the earlier one, even those from after the primary had moved the name.

## Fix

An heir gets only the deletes from before the primary moved that name, and no truncate. If the primary did move it, the bans are not copied, since only a clock could order them, and a warning says so.

## Tests

`test_deletes_in_a_collection_that_had_lost_its_name_are_not_repeated_under_that_name`, which has a control.

## Cost

None yet.
