# Bug 68: compacting identical vectors takes quadratic time, and stopped inserts for 30 s

State: not reached

## How it showed

Compacting identical vectors takes quadratic time, and stopped inserts for 30 s. It breaks P57 of [the
promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

router/partition.go:190 reranks every tie, and planner/rush.go:52 holds seals meanwhile. Once such a region never split.

## Fix

None yet.

## Tests

`TestIdenticalRowsAreClusteredAsFastAsOthers`, which is expected to fail.
