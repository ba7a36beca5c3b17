# Bug 317: an imported geometry could not be read back from an export

State: fixed

Found by: an independent review, before any release.

## How it showed

A Parquet file with 40 nested collections in WKB was imported and exported, and the export was then refused. Restore reads through the same code. Two points in one value were stored as the first, and a damaged count asked for tens of gigabytes.

## Cause

Only text was held to the limit on collections, and exports hold text. The library trusts counts, and ignores what follows a geometry.

## Fix

`geo.Check` walks the counts before the library sees them.

## Tests

`TestBadBinaryIsRefused`, in internal/data/geo.
