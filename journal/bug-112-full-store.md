# Bug 112: a full store never drains, though every row has been deleted

State: not reached

## How it showed

A full store never drains, though every row has been deleted. It breaks P68 of [the promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

Sealing the deletes needs room.

## Fix

None yet.

## Tests

`test_deletes_free_a_full_store`, which is expected to fail.
