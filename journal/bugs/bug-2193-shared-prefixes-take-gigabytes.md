# Bug 2193: A Parquet file of 15 KB takes 1.5 GB on an index node

State: open

Found by: an independent test of the fixes to imports. The fix of bug 2047 does not cover it.

## How it showed

pyarrow wrote 3,000 equal strings of 500 KB with the encoding `DELTA_BYTE_ARRAY`.

## Cause

[The verifier](../../internal/storage/parquetio/verify.go) limits a page by its header, which does not count the shared prefixes. The library expands them all.

## Fix

None yet. The lengths of the prefixes could be summed first.

## Tests

`test_a_page_of_shared_prefixes_is_not_expanded_past_the_limit`.
