# Bug 1882: one waiting region stops all early compaction

State: fixed

Found by: a run at the full load, and [a model of it](../handoff/waves-of-compaction.md).

## How it showed

In the model, the rate fell to a third while one region in 16 had a single copy. The real run had such a dip among faults, whose cause was not shown.

## Cause

Only the region with the best score was considered, even if it could not begin.

## Fix

The best of those whose owners are ready is taken. It has not run on real machines.

## Tests

`TestARegionThatMustWaitDoesNotStopEarlyCompaction`.
