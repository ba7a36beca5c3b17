# Bug 278: a damaged Parquet file stored wrong values, lost rows or exhausted memory

State: fixed

Found by: an independent review of ef1d3e8.

## How it showed

One flipped bit in a dictionary changed a key, although the page had a checksum, and the row replaced another listing. A footer that counted no rows
gave a successful import of none. Forty zeroed bytes in an LZ4 page made the command allocate without end.

## Cause

The import trusted its library. To size the fault, we changed every byte of four small files with checksums in ten ways, which is about 50,000 files.

| Reader | Files read as other rows, with no error | Files that allocated over 64 MiB |
|---|---|---|
| parquet-go 0.34.2 | 1,450 | 16, up to 1.9 GB |
| With each page checked against its checksum, its header and the footer | 32 | 0 |
| With the schema's physical types compared too | 0 | 0 |

Our first guess was that upgrading from 0.32.1 would do. It bounds decompression, and reads the older LZ4 codec and metadata keys with no value.
But it still skips a dictionary's checksum when it seeks, and reads a short, missing or unknown column as nulls.
Apache Arrow's Go reader limits page sizes, but has no code for checksums at all in 18.9.0, so we did not try it.

## Fix

[One pass](../../internal/storage/parquetio/verify.go) verifies the footer and every page before any row is written. A page may have 256 MiB.
A panic in the library becomes an error.

The pass accepts what pyarrow, Polars and DuckDB wrote from empty, narrow and 768-dimension tables, in both versions of the format. Of the files in
`data/` of Apache's parquet-testing it refuses five: two with wrong checksums, one with a malformed dictionary, one whose footer miscounts, and one with a page of 1 GiB.

Damage to the values of a page with no checksum cannot be seen if they still decode. pyarrow writes checksums only with `write_page_checksum=True`.
A page of nulls whose values take no bytes is now read under Snappy, and is still refused under gzip and Brotli, where wrapping the codec would lose the library's bound on memory.

## Tests

`TestDamageAnywhereIsRefusedOrHarmless` and `TestAnEmptyPageOfNullsIsRead`.

## Cost

A file is read and decompressed twice.
