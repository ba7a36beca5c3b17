# Bug 673: After a switch back, a switch is not checked if the new collection has had a former name of the old one

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

Collections are named as in bug 582. The alias is switched, switched back, and switched again. The last switch compares nothing, and a listing with no copy is lost.

## Cause

The first switch clears `SwitchOwed`, and the switch back does not set it again. `AwaitsSwitchTo` then goes by the names, as before the fix of bug 582.

## Fix

A switch back sets `SwitchOwed` again. See also bug 743.

## Tests

`test_switch_is_checked_after_a_switch_back`.

## Cost

None.
