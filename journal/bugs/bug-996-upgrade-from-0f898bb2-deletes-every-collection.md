# Bug 996: A rolling upgrade from 0f898bb2 deletes every collection's rows if the catalog is large

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A cluster of 0f898bb2 had 12 collections of 40 fields. One gateway was upgraded, and created a collection. Within 10 s the store had no file under `collections/`.
In a run with 40 collections, a strong query after the upgrade returned no rows. With six, nothing was lost. That breaks P1 and P2.

## Cause

The fix of bug 880 compresses a catalog of 128 KiB or more, under the same format and cluster version. 0f898bb2 supports that version and ignores the field `Zstd`, so it takes every collection for dropped.

## Fix

Cluster version 35, `compat.Attributed`, now has the formats and messages that were added after 0f898bb2. Its comment lists them.
Three had waited for no version at all: `Drop.LapsedSuccessor`, a guard's `Returned`, and asking nodes other than stream nodes for the time.
Below 35, a returned replica's deletes were judged by `deleteLate` again, as in 0f898bb2. They [now wait](../log/returned-deletes.md) for the raise.

A compressed record also has format 3, so an older program would refuse it even under a version that it supports.

## Cost

A cluster of 0f898bb2 gets the fixes that need those formats only after `cluster-version --raise`.
Until then a new gateway stores a mark in place of a delete's filter, so a release of held rows needs consent, and an old gateway refuses it.

## Tests

`test_no_catalog_looks_empty_to_0f898bb2` checks the stored records, since the suite does not build that program.
`TestNoRecordIsCompressedBeforeTheUpgradeIsFinished`, `TestAnOlderProgramRefusesACompressedRecordByItsFormat` and `TestADropKeepsNoLapsedSuccessorBeforeTheUpgradeIsFinished` cover version 34.
