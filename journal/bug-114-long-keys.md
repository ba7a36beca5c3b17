# Bug 114: deletes of very long keys unseat leaders, and a delete by filter of rows with 8 KB keys fails

State: not reached

## How it showed

Deletes of very long keys unseat leaders, and a delete by filter of rows with 8 KB keys fails. It breaks P46, P72 of [the
promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

milvus/write.go:128 does not hold keys to `max_length`, and delete_filter.go:73 sizes pages by rows, not bytes (tried).

## Fix

None yet.

## Tests

`test_deletes_of_overlong_keys_unseat_no_leader`, `test_delete_by_filter_of_rows_with_long_keys`, which are expected to fail.
