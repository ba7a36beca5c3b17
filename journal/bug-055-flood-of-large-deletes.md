# Bug 55: large deletes have no backpressure: 3 GB on each stream node in 45 s

State: not reached

## How it showed

Large deletes have no backpressure: 3 GB on each stream node in 45 s. It breaks P68 of [the promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

shard/admit.go:66. Small takedowns must still pass.

## Fix

None yet.

## Tests

`test_flood_of_large_deletes_fits_in_memory`, which is expected to fail.
