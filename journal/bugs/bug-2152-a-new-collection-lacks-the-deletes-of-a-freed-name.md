# Bug 2152: A new collection lacks the deletes of a name that a rename has freed

State: open

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

A collection is renamed out of the way, or its alias is dropped, and a new one is created under the name. A replay of the stream then lists a moderator's takedown again, and an upsert at version 1 lists a key that was deleted at version 5. After a drop both stay down. A restore with `--as` that name did the same, in one run by hand.

The promise is in event-streams.md: the versions of deletes pass to a new collection of the same name, and a moderator's takedown holds against every event for the horizon.

## Cause

Only `passName` (internal/role/gateway/handover.go) calls `passDeleteVersions`. A create inherits only from a dropped holder, by `sources` (internal/storage/lastwrite/inherit.go).

## Fix

None yet. An untried one: have a create or a restore inherit the record of the name's last holder, even if that still exists.

## Tests

`test_a_new_collection_has_the_deletes_of_its_name_however_that_was_freed`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
