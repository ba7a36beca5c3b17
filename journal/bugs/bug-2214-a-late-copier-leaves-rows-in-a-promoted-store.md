# Bug 2214: A copier that wakes after the promotion leaves rows in the promoted store

State: open

Found by: an independent test of the last fixes. The fix of bug 2151 does not cover it.

## How it showed

The copier is paused during a failover. It then stores the files of a collection that the standby never had, and only then stops. The row outlives a drop of that collection in the new cluster.

## Cause

[A round](../../internal/storage/standby/copier.go) looks for a promotion before it copies records, but not before it copies data files.

## Fix

None yet. Look for one after reading the views too. A round that is under way would still need to delete what it has stored.

## Tests

`test_a_copier_that_wakes_after_the_promotion_leaves_no_rows`, which has a control.

## Cost

None yet.
