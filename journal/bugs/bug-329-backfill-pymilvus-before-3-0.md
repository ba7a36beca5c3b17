# Bug 329: A backfill by pymilvus before 3.0.5, which drops `write_condition`, revives deleted rows

State: open

Found by: an independent reading of the project's records (K5).

## How it showed, and its likely cause

pymilvus before 3.0.5 drops `write_condition` silently: a backfill revives deleted rows and overwrites newer ones.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
