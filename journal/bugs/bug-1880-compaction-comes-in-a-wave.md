# Bug 1880: compaction comes in a wave, half an hour after a load

State: fixed

Found by: a run at the full load, and [a model of it](../handoff/waves-of-compaction.md).

## How it showed

It rewrote 1.42 rows for each inserted for 35 minutes, and then about 3.

## Cause

Rows that a compaction evicts bring other regions nearer to being due, but earned no credit for early work.

## Fix

Evicted and dropped rows earn credit. It has not run on real machines.

## Tests

`TestCompactionRunsAtItsLongRunRateFromTheEndOfALoad`.
