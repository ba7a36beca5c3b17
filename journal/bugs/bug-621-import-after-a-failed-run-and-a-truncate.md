# Bug 621: After a failed import and a truncate, the next import leaves most rows out and exits with 0

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

An import stopped at a bad row, the collection was truncated, and the mended file was imported. It then had 17,758 of 100,000 rows. The command says so, as bug 498's cost foresees, but a job that truncates and imports sees status 0.
9c5d3a5 passes the case.

## Likely cause

The fix of bug 498 takes a truncate for takedowns, and `runImport` has no status for rows that it leaves out, as a restore has.

## Tests

The case of bug 621 in `test_reruns_and_restores_finds.py`.
