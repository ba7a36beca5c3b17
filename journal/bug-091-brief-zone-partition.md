# Bug 91: after a brief zone partition a bounded query waits up to 252 ms, against the simulator's 100

State: not reached

## How it showed

After a brief zone partition a bounded query waits up to 252 ms, against the simulator's 100. It breaks P59 of [the
promises](../docs/promises.md).

## Cause

These are the review's notes, with paths under `internal/` at 624ed7e. "Tried" means that a crude change of that kind made the test pass.

shard/revoke.go:41 trusts any one gateway. Seeds 73000517 and 73001629 never seal, perhaps only because the simulator's
coordinator does not resign (planner/hosts.go:143).

## Fix

None yet.

## Tests

`TestZoneSeeds`, which is expected to fail.

The fixes of other bugs have changed the course of the seeds. Seeds 7310132 and 289257154 of `TestZones` have shown this bug since.
