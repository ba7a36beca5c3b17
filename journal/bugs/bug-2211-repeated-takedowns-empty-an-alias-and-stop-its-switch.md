# Bug 2211: `repeat-takedowns` empties an alias, and stops the switch that it asks for

State: open

Found by: an independent test of the last fixes. The fix of bug 2180 covers only a switch that precedes the command.

## How it showed

In the lost interval the primary switches an alias, and empties or truncates the collection that it left. The command empties that collection here, where it still has the alias, and warns that the name has moved. The switch is then refused, since all the keys count as taken down under the name.

## Cause

`deleteLost` in [promotion.go](../../internal/api/admin/promotion.go) gives the promoted collection every lost delete, whatever names it had lost by then.

## Fix

None yet. Hold back the deletes from after such a move until the name has moved here too, and say so. Until then, the guide should ask for the moves first.

## Tests

`test_a_switch_that_a_failover_lost_can_be_made_after_the_takedowns_are_repeated`, which has a control.

## Cost

None yet.
