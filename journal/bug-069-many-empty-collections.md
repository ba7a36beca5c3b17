# Bug 69: on two cores, about 30 empty collections of 64 shards block deletes and drops

State: not reached

## How it showed

On two cores, about 30 empty collections of 64 shards block deletes and drops. It breaks P72 of [the
promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

Only each collection's shards are limited (gateway/catalog.go:127).

## Fix

None yet.

## Tests

`test_empty_collections_block_no_delete`, which is expected to fail.
