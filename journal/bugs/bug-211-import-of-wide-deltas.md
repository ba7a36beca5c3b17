# Bug 211: import stored wrong numbers from a 32-bit column that DuckDB had delta-encoded

State: fixed

Found by: an independent tester of the operator's commands.

## How it showed

DuckDB 2.0.1 wrote a file with `parquet_version v2` and a column of 32-bit hashes. `tidewater import` reported 3,000 rows imported, and 2,999 of them had other numbers than the file.

## Cause

DuckDB computes the deltas of a 32-bit column without wrapping around, so a `DELTA_BINARY_PACKED` miniblock can have a bit width of 33. The format does not allow that, and pyarrow refuses such a file.
Our Parquet library does not check the width, and decodes wrong numbers without an error.

## Fix

Before it passes on any row, the reader [checks the bit widths](../../internal/storage/parquetio/deltas.go) in every delta-encoded page of every 32-bit column. It refuses a file with a width over 32, names the column,
and says how to write the file again. We do not decode such pages, because the library does not let a standard decoder be replaced.

Rows that an earlier version imported from such a file are still wrong. Write the file again and import it.

## Tests

`test_import_of_32_bit_deltas_from_duckdb`, which fails at b67bba4, and `TestDeltasWiderThanTheirTypeAreRefused`. `TestValidDeltasOfAnyWidthAreRead` shows that valid files
are still accepted, with both versions of data page and six codecs.

## Cost

An import reads a file's 32-bit integer columns twice, and decompresses their delta-encoded pages twice.
