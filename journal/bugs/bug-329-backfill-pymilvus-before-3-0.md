# Bug 329: A backfill by pymilvus before 3.0.5, which drops `write_condition`, revives deleted rows

State: fixed

Found by: an independent reading of the project's records (K5).

## How it showed, and its cause

pymilvus before 3.0.5 drops `write_condition` silently: a backfill revives deleted rows and overwrites newer ones.

## Fix

The switch compares the two collections. It deletes the rows that the old one has taken down, and is refused while a row is older than its original. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_a_backfill_that_drops_its_condition`, which sends the plain upserts that such an SDK does.
