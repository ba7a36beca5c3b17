# Bug 1103: A switch between two restored copies of one collection undoes a takedown

State: fixed

Found by: [the model of takedowns](../testing/a-model-of-takedowns.md), before the release.

## How it showed

Restore a collection as `v1`, give that an alias, and take a row down there. Back the original up again, restore it as `v2`, and switch the alias. The row was back.

## Cause

The switch trusted a restore to have left out every row that a related collection had deleted. But a restore keeps a row that another copy deleted before the backup.

## Fix

Only the deletes of the collection that was backed up are left to the restore. Any other holder's count from when the rows can first have been read.

## Tests

`test_switch_to_a_later_copy_of_the_same_original`.
