# Bug 2146: After a second failover, `repeat-takedowns` claims the first primary's takedowns and repeats none

State: fixed

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

The cluster fails over twice before the first primary's store can be read. The command then prints that the collection has that primary's takedowns up to its last seal, and deletes nothing. The row stays visible.

The promise is in standby.md, step 4: it repeats the takedowns that the primary has sealed, and prints how far that is.

## Cause

`repeatIn` (internal/api/admin/promotion.go) scans from the frontier of the last promotion, which is later than all that the first primary has.

## Fix

The old store's own list of failovers (bug 2144) shows which one left it behind. The scan begins at that one's frontier, and spares what has been listed since then.

It costs nothing more.

## Tests

`test_the_first_primarys_takedowns_can_be_repeated_after_a_second_failover`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
