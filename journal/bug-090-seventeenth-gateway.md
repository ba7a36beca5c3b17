# Bug 90: a slow gateway beyond the sixteenth holds up deletes

State: not reached

## How it showed

A slow gateway beyond the sixteenth holds up deletes. It breaks P56 of [the promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

stream/links.go:16. Also watch any gateway that has held up a delete.

## Fix

None yet.

## Tests

`test_slow_gateway_beyond_the_sixteenth`, which is expected to fail.
