# Bug 89: a lossy leader keeps its lead under large inserts

State: not reached

## How it showed

A lossy leader keeps its lead under large inserts. It breaks P56 of [the promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

shard/slow.go:31. Discount only the pings that overlap staging.

## Fix

None yet.

## Tests

`test_lossy_leader_under_large_inserts`, which is expected to fail.
