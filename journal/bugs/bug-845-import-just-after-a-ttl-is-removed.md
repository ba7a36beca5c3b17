# Bug 845: An import that begins just after a TTL is removed revives deleted rows

State: open

Found by: an independent test of upgrades and the operator's tools.

## How it showed

A collection's TTL is removed, and an import begins at once. It stops, a row is deleted, and the advised `--skip` writes that row again.
The manual excepts only a collection with a TTL (bug 620). An import that began 12 s after the removal left the row out.

## Likely cause

`expiresRows` is true until a purge has cleared `Collection.Expired`. `Begin` then returns zero, so the whole import, and every run that resumes it, reads no deletes.

## Tests

`test_resumed_import_leaves_out_a_row_that_was_deleted_after_a_ttl_was_removed`. It passes by luck if the purge ends before `import`.
