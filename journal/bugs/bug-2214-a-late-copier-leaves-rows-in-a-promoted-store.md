# Bug 2214: A copier that wakes after the promotion leaves rows in the promoted store

State: fixed

Found by: an independent test of the last fixes. The fix of bug 2151 does not cover it.

## How it showed

The copier is paused during a failover. It then stores the files of a collection that the standby never had, and only then stops. The row outlives a drop of that collection in the new cluster.

## Cause

[A round](../../internal/storage/standby/copier.go) looks for a promotion before it copies records, but not before it copies data files.

## Fix

The copier checks that it still is the copier after it has read the views, and before it stores any file. One that is paused between that check and a put can still store that file.

It costs one read of the store in each round.

## Tests

`test_a_copier_that_wakes_after_the_promotion_leaves_no_rows`, which has a control.

## Cost

None yet.
