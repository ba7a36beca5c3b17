# Bug 281: every version of the catalog was kept twice, for ever

State: fixed

Found by: an independent stress test.

## How it showed

512 empty collections took 428 MB of the object store, and dropping them added more.

## Cause

Each change stores the whole catalog and a spare of it. Nothing pruned that ledger, because two things read old versions: the list of
dropped collections, and the check for a store that was rolled back.

## Fix

The coordinator replaces each block of 64 versions with a summary that serves both. See [Pruning the catalog](../cluster/catalog-pruning.md).

## Tests

`prune_test.go` in the catalog, and `TestOldVersionsOfTheCatalogAreDeleted` on a real cluster.
