# Bug 764: A resumed import leaves out rows that were never deleted under its name

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

An import into c stops. Another collection is tried with some of the same keys, truncated, and renamed to c. The advised `--skip` leaves those keys out, names them, and exits with 0.
The new import that it then suggests would revive real takedowns (bug 627).

## Likely cause

`importDeletes` counts an earlier holder's deletes only until it gave up the name. But it counts the present holder's from the import's start, and not from when it took the name (bug 686).

## Tests

`test_resumed_import_writes_a_row_that_was_never_deleted_under_its_name`.
