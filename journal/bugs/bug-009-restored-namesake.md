# Bug 9: a rollback undid a takedown made in a namesake that was itself restored

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A rebuilt collection was restored under the name `c`, and a row was taken down in it. Restoring the old `c` brought the row back, with no warning.

## Cause

A later collection of the same name counted as related only if it had been created, and not if it had been restored.

## Fix

[RelatedTo](../../internal/api/admin/takedowns.go) counts both. A backup of such a namesake also carries the deletes of its own relatives, so each relative now
records its root, and a restore passes over those that are not related to its own backup.

## Tests

`TestARestoreHonoursANamesakeThatWasItselfRestored` and `test_restore_honours_takedowns_in_a_namesake_that_was_itself_restored`.

## Cost

A manifest has one more field for each relative. In an older manifest it is worked out.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
