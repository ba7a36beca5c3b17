# Bug 64: damage that a gateway or an index node finds first is never mended, and stops reads or seals

State: not reached

## How it showed

Damage that a gateway or an index node finds first is never mended, and stops reads or seals. It breaks P69 of [the
promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

Only query nodes report it (planner/regions.go:157).

## Fix

None yet.

## Tests

`test_damaged_file_is_mended_whoever_finds_it`, which is expected to fail.
