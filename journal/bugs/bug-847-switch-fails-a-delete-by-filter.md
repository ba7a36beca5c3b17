# Bug 847: A switch fails a delete by filter that is under way

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

A delete by filter through an alias failed with `outcome unknown: 1 rows were deleted, and then: unavailable: the name has passed from its collection during the call`.
The manual says that a write under way is run again in the new collection. pymilvus does not repeat the call. With eight callers, 40 switches failed 25 to 49 calls.

## Cause

Once it has deleted a row, `deleteMatching` passes on only `ErrDecodeAgain`. It wraps `ErrNameMoved` with `%v`, so its caller does not run it again.
Where it is run again, it counts the rows of both collections: 116,384 for 100,000 matches in each.

## Fix

`deleteMatching` passes on `ErrNameMoved`, so the call runs again in the new collection. Its count keeps the old collection's rows only if their deletes were forwarded.

## Tests

`test_delete_by_filter_that_is_under_way_outlasts_a_switch`.

## Cost

None.
