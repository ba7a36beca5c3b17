# Bug 2049: A failed bulk import kept a row's key after its erasure

State: fixed

Found by: an independent test of the guards (G6).

## How it showed

A job failed with a reason that quoted a key. The row was mended, imported and deleted, and the key stayed in the catalog past the limit on erasure. Other reasons quoted values.

## Cause

The text of the error was stored as it was.

## Fix

The check that named a key now runs as each row is built, so it names the row by its number. An error that may quote a value [has a type](../../internal/data/record/value_error.go), and a job keeps only its column. Putting the full text beside the keys that were left out was rejected, since the cluster would then write a value where it erases nothing.

## Tests

`test_a_failed_jobs_reason_quotes_nothing_of_a_row`.

## Cost

For a value that does not convert, the cause must be had from `tidewater import --dry-run`. Wrong dimensions, long strings and nulls are still explained.
