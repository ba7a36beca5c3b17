# Bug 845: An import that begins just after a TTL is removed revives deleted rows

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

A collection's TTL is removed, and an import begins at once. It stops, a row is deleted, and the advised `--skip` writes that row again.
The manual excepts only a collection with a TTL (bug 620). An import that began 12 s after the removal left the row out.

## Cause

An import read no deletes in a collection whose rows expire, since it could not tell expiry's deletes from takedowns. A collection counted as such until the purge that follows the removal of its TTL.

## Fix

The fix of bug 620 marks expiry's deletes, and removes that exception.

## Tests

`test_resumed_import_leaves_out_a_row_that_was_deleted_after_a_ttl_was_removed`. It holds off the purge, so it cannot pass by luck.
