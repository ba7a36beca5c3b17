# Bug 1300: An import undoes a move between partitions that overtakes its read

State: fixed

Found by: the author of [upserts that keep their partitions](../api/upserts-keep-partitions.md), who left it.

## How it showed

A row was moved to another partition between an import's read of the partitions and its write. The import moved it back, so a drop of the new partition spared it.

## Cause

An import's batch was sent without the snapshot from which a leader corrects an upsert's rows.

## Fix

From cluster version 37 it is sent with that. Two things in the leader had to change first, and either would have brought back a row that was down.

- A corrected row goes to the end of its write, but the record's answer lists the keys as they were sent. An upsert is now judged as it was sent.
- Replicas rebuild a staged write from its amendment, and ignore its skipped keys. The amendment now drops those too.

## Tests

`test_import_undoes_no_move_that_overtakes_its_read`, in both layouts, and `TestAnImportThatInheritsLeavesOutTheKeysThatAreDown`.
