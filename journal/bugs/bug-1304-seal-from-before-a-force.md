# Bug 1304: A seal from before a forced recovery brings back writes that it gave up

State: fixed

Found by: [the model of takedowns](../testing/a-model-of-takedowns.md), with seed 4 on an overloaded machine.

## How it showed

Two edits were lost in a forced recovery, and came back when the index node did. A listing that comes back in that way escapes a delete by filter which was acknowledged in between.

## Cause

The old log had written its seal file, and the coordinator kept it through the recovery.

## Fix

A planner that has seals under way begins again from the newest view when a shard is forced. The catalog has the force before the new log begins.

That left a view whose put outlasts the last step of the recovery, or a coordinator that misses the catalog's change: [bug 1500](bug-1500-view-put-across-a-force.md).

## Tests

`test_seal_from_before_a_force_undoes_no_delete_by_filter`.
