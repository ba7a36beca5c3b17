# Bug 2047: A Parquet file of 896 bytes took gigabytes on an index node

State: fixed

Found by: an independent test of the guards (G3).

## How it showed

Its one row had a vector of 100 million zeros. The node held 3.3 GiB after 30 s.

## Cause

A whole row was gathered, at 24 bytes a value, before any limit was checked.

## Fix

[The verifier](../../internal/storage/parquetio/verify.go), which every reader runs first, refuses a page of over 2^27 values by its header, and a row of over 131,072 values in a column by its repetition levels. A list could also repeat one long string of a dictionary, so a row of over 64 MiB is refused before its strings are copied.

## Tests

`TestAFilePastALimitIsRefusedBeforeItIsDecoded`, `TestARowsLengthIsCountedAcrossPages` and `TestAListThatRepeatsALongStringIsRefusedBeforeItIsCopied`.

## Cost

The limit on a page is high, because DuckDB writes pages of 100 MiB. A page just under it still takes about a gigabyte, and the limit is for each column.
