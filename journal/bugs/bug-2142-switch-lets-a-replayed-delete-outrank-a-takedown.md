# Bug 2142: After a switch, a replayed versioned delete outranks a moderator's takedown

State: open

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

A moderator deletes a key under the alias. A new collection is then filled by replaying the stream, which has an upsert at version 1 and a delete at version 2 for that key. The switch succeeds, since the key has no row. An event at version 3, which the old collection skipped, now lists the key. Forwarding that begins after the takedown does not help.

The promise is in event-streams.md: a moderator's takedown holds against every event for the horizon, a versioned delete after it changes nothing, and deletes pass through a switch.

## Cause

`appendCarried` (internal/storage/lastwrite/carry.go) keeps the takedown's own time. The replayed delete is later, so the merge keeps it, and `lastDeletes` finds that the key's last delete had a version.

## Fix

None yet. An untried one: carry a delete that has no version as a mark that a later versioned delete of an absent key cannot outrank, or date it at the switch if the key has no row.

## Tests

`test_a_switch_keeps_a_takedown_final_whatever_the_new_collection_has_replayed`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
