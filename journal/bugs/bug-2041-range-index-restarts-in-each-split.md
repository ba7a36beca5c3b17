# Bug 2041: A bulk import began a pandas index again in each split

State: fixed

Found by: an independent test of the operator's tools (O7), and again by recreating public reports (W2). No release has bulk import.

## How it showed

A frame with consecutive IDs was saved after `set_index("id")`, in three row groups. The job completed with a third of the rows, each under the key of another.

## Cause

pandas saves such an index as a range in the metadata. Its reader counted the rows that it had given, and a split passes over the earlier row groups without reading them.

## Fix

The index has no counter of its own. Its value is computed from [the position of the row in the file](../../internal/storage/parquetio/assemble.go), which also numbers the rows in errors.

## Tests

`test_a_range_index_goes_on_from_split_to_split`.

## Cost

None.
