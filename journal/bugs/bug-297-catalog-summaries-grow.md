# Bug 297: the catalog's summaries grew for ever

State: fixed

Found by: a soak.

## How it showed

In a [soak](../log/horizon.md#the-soak) that dropped a collection every 2 s, the catalog went from 119 objects to 198 in 24 minutes. That broke promise 17 for churn of collections.

## Cause

[Pruning](../cluster/catalog-pruning.md) kept a summary and a spare for each 64 versions, with their nonces and up to two outlines of each collection.

## Fix

Summaries older than the horizon go into [a bounded archive](../cluster/catalog-archive.md), which says what it has forgotten.

## Tests

`TestThePrunedCatalogLevelsOff` and `archive_test.go` in the catalog, and `TestATakedownInAForgottenCollectionIsHeldOrNeedsConsent`.

## Cost

In a cluster that has dropped over 256 collections, some restores need consent that did not. A stream node that is away for the horizon and 4,096 changes needs an empty folder.
