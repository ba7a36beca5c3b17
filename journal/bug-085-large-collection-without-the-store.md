# Bug 85: beyond 512 MiB, gets, exact searches and near-duplicate searches fail while the store is down

State: not reached

## How it showed

Beyond 512 MiB, gets, exact searches and near-duplicate searches fail while the store is down. It breaks P58 of [the
promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

view/view.go:171, a saving of disk. Size the cache by the disk that is there.

## Fix

None yet.

## Tests

`test_reads_of_a_large_collection_without_the_store`, which is expected to fail.
