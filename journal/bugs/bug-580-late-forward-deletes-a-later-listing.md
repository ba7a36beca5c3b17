# Bug 580: A forward that lands after the switch deletes a later listing

State: fixed

Found by: an independent test of the fixes of a change of model and of import.

## How it showed

A delete of `state == "sold"` applies in the old collection, and its gateway stalls before the forward. The key is seen gone, listed again as on sale, and copied. The switch passes. The gateway wakes, and deletes the new listing, which never matched.

Promises broken: P127.

## Cause

`takeDownIn` sends a plain delete, with no condition, no retry guard if the delete had a filter, and no check that the name is still the old collection's.

## Fix

A forward carries the successor's epoch, which the last step of a switch raises. One that is refused for that deletes only the keys that still have no original.

## Tests

`test_forward_that_lands_after_the_switch_spares_a_later_listing`.
