# Bug 498: A restarted import revives rows that were deleted since its first run

State: open

Found by: an independent reading of the project's records (K20).

## How it showed, and its likely cause

Import stores damaged values from Parquet without checksums. A restarted import revives deleted rows, and a plain `--skip` is unchecked.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
