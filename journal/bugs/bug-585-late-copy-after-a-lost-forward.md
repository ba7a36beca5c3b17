# Bug 585: A copy that lands after the switch undoes a takedown whose forward was lost

State: fixed

Found by: an independent test of the fixes of a change of model and of import.

## How it showed

A listing's `copy()` is still embedding. A delete by filter takes the listing down, and its gateway dies before the forward. The repeat is acknowledged, and the switch passes. The conditional copy then lands, and the listing shows for good.

Promises broken: P127, P201.

## Cause

Neither collection has the row, so the switch finds them alike, and the new one gets no record of the delete. 9c5d3a5 forwarded such a delete first.

## Fix

A conditional write under the successor's own name creates no row whose key the old collection has taken down, even after the switch. It needs that collection until the property is dropped.

## Tests

`test_copy_that_lands_after_the_switch_does_not_undo_a_takedown`.
