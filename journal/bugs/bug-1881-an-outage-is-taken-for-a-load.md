# Bug 1881: an outage is taken for a load

State: fixed

Found by: a run at the full load, and [a model of it](../handoff/waves-of-compaction.md).

## How it showed

Four minutes after an outage, a pause of 12 s left 164M rows overdue, and compaction ran at its whole budget until the coordinator changed.

## Cause

Seals that queue while no search succeeds look like a bulk load. When the writes next paused, every region that had gained 30% was marked as overfull. We inferred this from the backlog, and the model reproduces it.

## Fix

A surge counts as a load only if it wrote a twentieth of the collection. It has not run on real machines.

## Tests

`TestAnOutageIsNotTakenForALoad`.
