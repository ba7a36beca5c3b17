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
The first fix remembered the successor, and let no name pass to it until the operator had set or dropped `tidewater.forward_takedowns_to`.
Now [a name keeps its takedowns](../api/a-name-keeps-its-takedowns.md), so the switch is refused just if the successor has a row that was taken down. Setting the property again has the switch remove those.

Nothing checks clients that move to the successor by its own name.

## Tests

`test_O7_takedowns_are_still_forwarded_after_a_restore`, whose case `v1` now follows the refusal's advice, and `test_switch_after_restores_of_both_ends_waits_for_the_operators_choice`.

## Cost

Such a switch takes one more call.
