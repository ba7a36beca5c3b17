# Bug 111: two damaged files block each other's mending, and sealing stops

State: not reached

## How it showed

Two damaged files block each other's mending, and sealing stops. It breaks P69 of [the promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

indexer/compact.go:31 opens every neighbour (tried).

## Fix

None yet.

## Tests

`test_two_damaged_files_are_mended`, which is expected to fail.
