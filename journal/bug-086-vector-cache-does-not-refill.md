# Bug 86: so do those of a collection that fits the cache

State: not reached

## How it showed

So do those of a collection that fits the cache. It breaks P58 of [the promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

sealed/append.go:74 counts a compaction's input and output together, and never refills.

## Fix

None yet.

## Tests

`test_collection_that_fits_the_vector_cache_needs_no_store`, which is expected to fail.
