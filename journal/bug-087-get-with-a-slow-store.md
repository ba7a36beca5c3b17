# Bug 87: a get with a 60 s timeout fails if the store takes 3 s

State: not reached

## How it showed

A get with a 60 s timeout fails if the store takes 3 s. It breaks P58 of [the promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

gateway/hedge.go:52.

## Fix

None yet.

## Tests

`test_get_with_a_slow_store`, which is expected to fail.
