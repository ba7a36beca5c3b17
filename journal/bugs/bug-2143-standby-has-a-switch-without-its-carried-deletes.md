# Bug 2143: A standby has a switch without the deletes that it carried

State: fixed

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

A versioned delete and a moderator's takedown are in the standby. The alias is switched to a collection with no unsealed rows, and the primary is lost before the next seal, a second or two later. The promoted alias has none of the old collection's record of deletes, so old events list both keys again. `repeat-takedowns` neither cures that nor warns.

The promise is in event-streams.md: deletes pass through a switch, and a takedown holds against every event. standby.md: only takedowns after the reported times come back.

## Cause

`passName` (internal/role/gateway/handover.go) sets `Settled` only if `mayHaveUnsealed`, which counts rows, deletes and bans, but not the carried entries.

## Fix

A move of a name to a collection that has had versioned deletes always sets `Settled`, so the standby copies it only with the seal that has the carried deletes.

It costs one early seal for each such move.

## Tests

`test_a_standby_has_a_switch_only_with_the_deletes_that_it_carried`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
