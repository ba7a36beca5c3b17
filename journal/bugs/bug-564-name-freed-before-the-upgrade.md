# Bug 564: A name that 9c5d3a5 freed still gets a renamed collection's later bans and lifts

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

Under 9c5d3a5 a collection was renamed, and its name was used and freed again. After the upgrade, the first collection's bans and lifts still reached the name.

## Cause

Links that 9c5d3a5 left have no mark, so the ledger that is called after the name still counted.

## Fix

If that ledger's collection is live and another has had the name since, only the bans that were made elsewhere count. Once it is dropped they all do, as [the design](../api/bans-of-a-free-name.md) says of names that 9c5d3a5 freed.

## Tests

The case of bug 564 in `test_operators_names_finds.py`.

## Cost

None.
