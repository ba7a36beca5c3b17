# Bug 582: A switch is not checked if the new collection has had a former name of the old one

State: fixed

Found by: an independent test of the fixes of a change of model and of import.

## How it showed

Each new collection is built as `next`, and renamed once it is in use. From the second change of model on, the switch compares nothing and gives no sign of that. A listing with no copy is lost.

Promises broken: P127.

## Cause

`AwaitsSwitchTo` takes any name that the old collection ever gave up, and the new one ever had, for a switch that is already done, even if that came before the forwarding was set. `OriginalOf` is then nil too, so copies are ordinary edits.

## Fix

Setting a successor marks the switch as owed, whatever names the two have had. The mark needs the cluster's version to have been raised.

## Tests

`test_switch_is_checked_if_the_new_collection_has_a_former_name_of_the_old`.
