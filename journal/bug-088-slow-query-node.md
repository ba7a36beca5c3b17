# Bug 88: beside one slow query node, most counts, limit queries and deletes by filter take 0.2 s

State: not reached

## How it showed

Beside one slow query node, most counts, limit queries and deletes by filter take 0.2 s. It breaks P56 of [the
promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

gateway/scatter.go:37, peers.go:40. Tried: suspect a node that loses a hedge, and for longer each time.

## Fix

None yet.

## Tests

`test_slow_query_node_costs_no_more_than_a_dead_one`, which is expected to fail.
