# Bug 996: A rolling upgrade from 0f898bb2 deletes every collection's rows if the catalog is large

State: open

Found by: an independent test of the operator's tools.

## How it showed

A cluster of 0f898bb2 had 12 collections of 40 fields. One gateway was upgraded, and created a collection. Within 10 s the store had no file under `collections/`.
In a run with 40 collections, a strong query after the upgrade returned no rows. With six, nothing was lost. That breaks P1 and P2.

## Cause

The fix of bug 880 compresses a catalog of 128 KiB or more, under the same format and cluster version. 0f898bb2 supports that version and ignores the field `Zstd`, so it takes every collection for dropped.

## Fix

None yet. `Catalog.encode` must not compress under a version that 0f898bb2 supports.

## Tests

`test_no_catalog_looks_empty_to_0f898bb2` checks the stored records, since the suite does not build that program.
