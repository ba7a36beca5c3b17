# Bug 65: a short or missing file is not mended, though an owner has its rows

State: not reached

## How it showed

A short or missing file is not mended, though an owner has its rows. It breaks P69 of [the promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

segment/file.go:158 (tried).

## Fix

None yet.

## Tests

`test_short_or_missing_file_is_mended`, which is expected to fail.
