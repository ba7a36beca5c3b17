# Bug 1500: A view whose put spans a forced recovery brings back writes that it gave up

State: fixed

Found by: reasoning about the cure of [bug 1304](bug-1304-seal-from-before-a-force.md). An independent review then made it happen.

## How it showed

The coordinator stopped in the middle of a view's put, and the shard's replicas were lost. The recovery gave up the view's new row, so a delete by filter missed it.
The coordinator went on, the put landed, and the row was live.

## Cause

Bug 1304's cure makes the planner begin again. That cannot take back a put, and needs the planner to have heard of the force.

## Fix

Before it gives up any write, the command publishes a view that changes nothing, once for each collection. That takes the number of any put on its way, and deposes the planner.
If the older put wins instead, the command weighs the loss again.

Such a view would hide a missing file of the view before from the check that undoes it. So the command makes that check first, and publishes nothing if a file is missing or the store has been rolled back.
A put can then still land, but only if the store also lost the file, or was rolled back, after the coordinator had begun that put.

## Tests

`test_view_put_from_before_a_force_undoes_no_delete_by_filter`, `TestAFenceStopsAViewThatWasDraftedBeforeIt` and `TestAFenceLeavesAViewThatLacksItsFilesToBeUndone`.
