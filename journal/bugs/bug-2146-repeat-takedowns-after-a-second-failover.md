# Bug 2146: After a second failover, `repeat-takedowns` claims the first primary's takedowns and repeats none

State: open

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

The cluster fails over twice before the first primary's store can be read. The command then prints that the collection has that primary's takedowns up to its last seal, and deletes nothing. The row stays visible.

The promise is in standby.md, step 4: it repeats the takedowns that the primary has sealed, and prints how far that is.

## Cause

`repeatIn` (internal/api/admin/promotion.go) scans from the frontier of the last promotion, which is later than all that the first primary has.

## Fix

None yet. An untried one: scan from the promotion that left that store, which the record's lost intervals give, or refuse.

## Tests

`test_the_first_primarys_takedowns_can_be_repeated_after_a_second_failover`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
