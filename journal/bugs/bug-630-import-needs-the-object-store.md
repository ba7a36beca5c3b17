# Bug 630: An import fails while the object store takes no writes

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

With the store refusing writes, an upsert succeeded but an import of one row did not finish.
9c5d3a5 passes the case.

## Likely cause

`beginImport` in internal/api/admin/import_runs.go (bug 498) must store its note first. The bug's cost does not say so.

## Tests

The case of bug 630 in `test_reruns_and_restores_finds.py`.
