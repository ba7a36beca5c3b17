# Bug 2193: A Parquet file of 15 KB takes 1.5 GB on an index node

State: fixed

Found by: an independent test of the fixes to imports. The fix of bug 2047 does not cover it.

## How it showed

pyarrow wrote 3,000 equal strings of 500 KB with the encoding `DELTA_BYTE_ARRAY`.

## Cause

[The verifier](../../internal/storage/parquetio/verify.go) limits a page by its header, which does not count the shared prefixes. The library expands them all.

## Fix

Before a DELTA_BYTE_ARRAY page is decoded, its prefix lengths are summed and count towards the page's limit of 256 MiB. Test: TestSharedPrefixesCountTowardsAPagesLimit. (Its first draft passed an empty split, and so verified no page.)

Such pages are decompressed once more. A valid file whose page expands past 256 MiB is refused, with an error that says how to write it.

## Tests

`test_a_page_of_shared_prefixes_is_not_expanded_past_the_limit`.
