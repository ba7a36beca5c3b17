# Bug 2183: `repeat-takedowns` misses a collection that was dropped and made again

State: fixed

Found by: an independent test of the fixes for bugs 2140 to 2147. The build before those has it too, but fails if no promoted collection is left.

## How it showed

In the new cluster a collection is dropped, and restored or created again under its name. The command prints nothing and exits with 0. The deleted key and the banned one are still served.

## Cause

`targets` in [promotion.go](../../internal/api/admin/promotion.go) finds later holders by the moves from a collection's ID. A plain drop records none.

## Fix

A promoted collection's own names count too, since a drop need not record a move. The heir gets its bans, and the deleted keys are named.

## Tests

`test_repeated_takedowns_reach_a_collection_that_was_dropped_and_made_again`, which has a control.

## Cost

None yet.
