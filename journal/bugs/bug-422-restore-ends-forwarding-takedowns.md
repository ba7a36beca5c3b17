# Bug 422: A restore ends the forwarding of takedowns

State: fixed

Found by: an independent test of the operator's tools (O7).

## How it showed

Either end of a forwarding was dropped and restored. A row that was then deleted through the alias showed again at the switch.

## Cause

Forwarding names its successor by ID, and a restored collection has a new ID and no successor.

## Fix

A collection that is restored in a dropped one's place takes over its end of the forwarding, unless the successor has already taken a name from it. Otherwise the restore warns that it does not forward.
Deletes that were made while the successor did not exist are not replayed, and the restore says so.

## Tests

`test_O7_takedowns_are_still_forwarded_after_a_restore`.

## Cost

None.
