# Bug 311: restores missed takedowns and bans that were made under a name which had moved

State: fixed

Found by: an [independent review](../reviews/review-of-edits-and-names.md). No release had it.

## How it showed

A restore brought a row back, without a warning, in each of these cases.

- The backup's name had become an alias of another collection, where the row was deleted. The same followed once the catalog had forgotten an alias's move.
- The row was deleted in an alias's next holder, and only that one's backups knew of it, as in a new cluster.
- A copy was restored under its original's name, after the original had been renamed to make room.
- The row was banned in an alias's next holder. It was held, but a release or `--replay-until` brought it back.

## Cause

Only part of the restore knew that names move. Manifests left out their own collection's earlier names, the second half of the rule compared only present names, and bans counted only if they were made under the backup's own root.

## Fix

A collection remembers every alias that it has had, and each test of a name in a restore covers all its names. A related collection's bans count under its own root too.

## Tests

`TestARestoreHoldsTheTakedownsOfANameThatMoved`, in internal/api/backup, and `test_takedowns_of_every_kind_outlast_a_switch`.
