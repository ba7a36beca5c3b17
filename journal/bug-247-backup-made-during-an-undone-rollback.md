# Bug 247: a restore undoes a takedown after machines are rolled back and then forward

State: open

Found by: an independent tester of restores. It is in b67bba4 too.

## How it showed

Row 7 was taken down. The store and the nodes' folders were put back to an older state, a backup ran, and the current state was put back. A restore of that backup under the same name **had row 7**, with no warning, although the cluster had the record of its delete.

## Cause

A restore [assumes that a backup reflects all its own collection's deletes up to its time](../internal/backup/plan.go). This backup has a later time than the delete, but comes from a history that lacks it.

## Fix

None has been tried, for lack of time. Replaying the earlier deletes too would lose every row that was listed again, because a collection with no copies keeps no record of writes.
A manifest could hold a fingerprint of the record of deletes, so that a restore which finds another record in the cluster needs consent. That changes the format.

## Tests

`test_takedown_survives_a_rollback_that_was_itself_undone` is expected to fail.

## Cost

A backup that was made while the cluster was rolled back must be deleted once the current state is back.
