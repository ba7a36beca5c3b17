# Bug 297: the catalog's summaries grow for ever

State: open

Found by: a soak.

## How it showed

In a [soak](../log/horizon.md#the-soak) that dropped a collection every 2 s, the catalog went from 119 objects to 198 in 24 minutes. That breaks promise 17 for churn of collections.

## Cause

[Pruning](../cluster/catalog-pruning.md) keeps a summary and a spare for each 64 versions, with their nonces and up to two outlines of each collection.

## Fix

None yet. Restores use the outlines to find dropped relatives, however old the backup, and a returning node uses the nonces to detect a rollback. Each needs a safe answer for a forgotten block before any can be deleted.

## Tests

`TestThePrunedCatalogLevelsOff`, which is expected to fail.

## Cost

None.
