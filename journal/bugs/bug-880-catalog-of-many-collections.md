# Bug 880: the catalog took up to 126 times the size of its definitions

State: fixed

Found by: an independent stress test (K36).

## How it showed

With schemas of 60 KB, the store held 97 MB at 40 collections and 379 MB at 80.

## Cause

Each change stores the whole catalog twice, and [pruning](../cluster/catalog-pruning.md) removes only whole blocks of 64 versions. So the bytes grow with the square
of the number of collections until the first pruning. After it they do level off, but at up to 126 copies.

## Fix

A record of 128 KiB or more is [compressed](../../internal/storage/catalog/compress.go). 63 collections of 100 fields, all with different names, now take 2.4 MB, which is under five times their declared schemas.
The number of copies is the same, so definitions that are random bytes gain little.

Two other designs were not built. Pruning single versions would free their numbers for a writer that had been paused, since a tombstone stands for a whole block.
Storing each definition once, under its hash, needs a collector that is safe against such writers too, and a lost object would spoil every version that names it.

K36 also names heaps that crept up in a soak. [A later one](../log/horizon.md#the-soak) passed, and its profiles showed no leak. No soak was run for this fix.

## Tests

`TestManyCollectionsTakeFewTimesTheirDefinitions` and `TestNoRecordIsCompressedBeforeTheUpgradeIsFinished`.

## Cost

A large record can no longer be read by eye. The format is behind cluster version 34.
