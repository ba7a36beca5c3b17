# Bug 626: An import that follows a failed run leaves out the rows that only expired

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

In a collection with a TTL, the rows of a failed import expired and were purged. The next import left them all out as deleted, and exited with 0. Nobody had deleted any.
9c5d3a5 passes the case.

## Likely cause

`readDeletes` in internal/api/backup/rerun.go (bug 498) cannot tell a purge from a takedown.

## Tests

The case of bug 626 in `test_reruns_and_restores_finds.py`.
