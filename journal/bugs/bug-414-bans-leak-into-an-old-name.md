# Bug 414: a renamed collection's later bans and lifts leak into its old name

State: fixed

Found by: an independent test of the operator's tools

## How it showed

`listings` was renamed, replaced and emptied. Creating the alias `listings` again then deleted and banned every row of its replacement, and a restore gave 0 of 10 rows.
A lift in the renamed collection freed a key under the old name, and a sync of the free name deleted the renamed collection's rows.

## Cause

The ledger `bans/NAME/` belonged both to the name and, for ever, to the first collection that had it. A restore took the bans of every collection that had ever had the name.

## Fix

A name takes a copy of its holder's bans when it is freed, and follows no collection from then on. A restore passes over the bans of a collection that the backup's rows have replaced.
See [the design](../api/bans-of-a-free-name.md), which also says what a name that 9c5d3a5 freed does.

## Tests

The `test_O11_*` regression cases, and `TestEmptyingAReplacedCollectionHoldsNoRowInAnotherCluster`.

## Cost

A rename, a drop of an alias and a drop of a renamed collection each copy the name's bans once. Not measured.
