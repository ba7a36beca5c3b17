# Bug 620: An import's second run undoes a delete that is made while it runs

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

A row of the failed first run was deleted during the second run, before its batch was read. It came back, and the import exited with 0. docs/guide/import.md promises to leave out the rows deleted since the first run began.
9c5d3a5 does the same.

## Likely cause

`importRun.begin` in internal/api/backup/rerun.go reads the deletes only once.

## Tests

The case of bug 620 in `test_reruns_and_restores_finds.py`.
