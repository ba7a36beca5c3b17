# Bug 330: A row whose `collection.ttl.seconds` ends during a backfill shows again at the switch

State: open

Found by: an independent reading of the project's records (K3).

## How it showed, and its likely cause

Under `collection.ttl.seconds`, a row that expires during a backfill shows again at the switch.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K3_row_that_expires_during_a_backfill`, expected to fail.
