# Bug 498: A restarted import revives rows that were deleted since its first run

State: fixed

Found by: an independent reading of the project's records (K20).

## How it showed, and its cause

Import stores damaged values from Parquet without checksums. A restarted import revives deleted rows, and a plain `--skip` is unchecked.

## Fix

The store notes when an import began, until a run of it finishes. A later run reads the deletes since then from the record of takedowns, and leaves those rows out, as it does banned ones.
Runs are matched by a checksum of their first batch. Names would match tomorrow's feed, and sizes or whole checksums would miss a file whose bad row was mended.
A note on the operator's own disk would be lost with a job's container.

A change within the first batch, or to the collection's fields, makes the run a new import. So does a cluster whose version has not been raised.

## Tests

`test_second_run_of_an_unfinished_import_revives_no_row`.

## Cost

Two more requests for each import, and memory for the keys deleted since the first run, up to 50 million. An operator who deletes a failed import's rows and starts again is told that they were left out, and must import once more.
An import that is never finished leaves an object of 19 bytes until its collection is dropped.
