# Bug 431: One held row of a dropped partition blocks a release

State: fixed

Found by: an independent test of the operator's tools (O8).

## How it showed

After a partition was dropped in a restored collection, a release failed for all rows, every time.

## Cause

The release sent that partition's rows too, and the batch was refused.

## Fix

The gateway leaves out such rows and expired ones, and the command counts them.

## Tests

`test_O8_release_passes_over_rows_of_a_dropped_partition`.

## Cost

None.
