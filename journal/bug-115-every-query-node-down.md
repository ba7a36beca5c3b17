# Bug 115: with every query node down, searches that retry get inserts refused

State: not reached

## How it showed

With every query node down, searches that retry get inserts refused. It breaks P74 of [the promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

gateway/read.go:58. Longer pauses left 20 failures of 104.

## Fix

None yet.

## Tests

`test_inserts_go_on_while_every_query_node_is_down`, which is expected to fail.
