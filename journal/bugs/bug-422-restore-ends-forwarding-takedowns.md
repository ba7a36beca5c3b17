# Bug 422: A restore ends the forwarding of takedowns

State: fixed

Found by: an independent test of the operator's tools (O7).

## How it showed

Either end of a forwarding was dropped and restored. A row that was then deleted through the alias showed again at the switch.

## Cause

Forwarding names its successor by ID, and a restored collection has a new ID and no successor.

## Fix

A successor that is restored in a dropped one's place gets the forwarded takedowns again.
Deletes that were made while the successor did not exist are not replayed, and the restore says so.

A restored predecessor forwards nothing. Resuming that end was tried, and let it empty its live replacement (bug 622). Replaying its deletes at the switch would do the same, only later.
So it remembers the successor as `Origin.LapsedSuccessor`, and no name passes to that one, or to one restored from it, until the operator has set or dropped `tidewater.forward_takedowns_to`.
Once it is set, the switch compares the two collections, and removes the rows that were taken down meanwhile.

As in any change of model, nothing checks clients that move to the successor by its own name, or after the predecessor has been dropped.

## Tests

`test_O7_takedowns_are_still_forwarded_after_a_restore`, whose case `v1` now follows the refusal's advice, and `test_switch_after_restores_of_both_ends_waits_for_the_operators_choice`.

## Cost

Such a switch takes one more call. The check needs cluster version 34 at the time of the restore.
