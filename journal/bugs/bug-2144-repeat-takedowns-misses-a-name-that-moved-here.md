# Bug 2144: `repeat-takedowns` silently misses a name that has moved in the new cluster

State: fixed

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

After a promotion, and before the primary's store can be read, the alias is switched to a new collection. `repeat-takedowns` then reports the ban and the delete as repeated, with no warning, but the alias still serves the deleted row. It does so although takedowns are forwarded. Without forwarding it serves the banned row too.

The promise is in standby.md, step 4: if the primary's store cannot be read yet, go on, and do this later. aliases.md: a name keeps its takedowns and its bans.

## Cause

`promoted` and `repeatIn` (internal/api/admin/promotion.go) visit only the collections that came from the standby, and compare only their present names. `DeleteLost` forwards nothing.

## Fix

The catalog now [records each failover](../../internal/storage/catalog/promotion.go), with what it lost of each collection, and keeps that when the collection goes. `repeat-takedowns` also visits whichever collections now have that one's names.
It deletes the rows that they had when they took the name, and only names the keys where a relisting cannot be ruled out.

The first version of this cure lost rows: see bugs 2180 and 2181. The catalog gains about 70 bytes for each collection at each failover.

## Tests

`test_repeated_takedowns_reach_a_name_that_has_moved_in_the_new_cluster`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
