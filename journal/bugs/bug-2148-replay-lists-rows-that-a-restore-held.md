# Bug 2148: The replay after a restore lists the rows that the restore held

State: open

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

A collection is dropped and restored, and a moderator takes a row down. The same backup is later restored under another name, and the row is held. The replay that the guide asks for lists it again. The journal's note on versioned deletes has this limit, but the manual and the known issues do not.

The promise is in event-streams.md: the deletes pass to a restored copy, the stream is then replayed, and a moderator's takedown holds against every event.

## Cause

`restoreDeleteVersions` (internal/api/backup/delete_versions.go) carries the record of the collection that was backed up, and of no related one.

## Fix

None yet. An untried one: carry the record of every related collection whose deletes the restore applies.

## Tests

`test_a_replay_after_a_restore_lists_no_row_that_the_restore_held`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
