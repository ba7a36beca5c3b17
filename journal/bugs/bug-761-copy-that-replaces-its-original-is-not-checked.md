# Bug 761: A switch from a copy that replaced its original shows takedowns again

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

v1 forwards to v2. It is restored under another name, and only then dropped, and the copy is renamed to v1. A row is deleted through the alias, and shows again at the switch to v2.
The restore warns that forwarding has ended. If the drop comes before the restore, the row stays down (bug 422).

## Cause

`lapsedSuccessor` records nothing for a copy whose original is live, though the copy may take its place later.

## Fix

Every restore records the lapsed successor. A copy also records its live original as `Origin.Beside`, and is exempt only while that is live and they have shared no name.

## Tests

`test_switch_from_a_copy_that_replaced_its_original_shows_no_takedown`, and `TestACopyReplacesAnOriginalThatIsDroppedOrGivesItAName`.

## Cost

Once its original is dropped, a staging copy's switch to the successor takes one more call.
Nothing checks a successor that the original was given after the restore, or clients that move to the copy by a new name while the original lives.
