# Bug 422: A restore ends the forwarding of takedowns

State: open

Found by: an independent test of the operator's tools (O7).

## How it showed

Either end of a forwarding was dropped and restored. A row that was then deleted through the alias showed again at the switch.

## Cause

Forwarding names its successor by ID, and a restored collection has a new ID and no successor.

## Fix

A successor that is restored in a dropped one's place gets the forwarded takedowns again.
Deletes that were made while the successor did not exist are not replayed, and the restore says so.

## What remains

A restored predecessor forwards nothing until `tidewater.forward_takedowns_to` is set again, and the restore only warns of that. A row that is deleted in it meanwhile shows again at the switch.
Resuming that end was tried, and let a restored predecessor empty its live replacement (bug 622).

## Tests

`test_O7_takedowns_are_still_forwarded_after_a_restore`.

## Cost

None.
