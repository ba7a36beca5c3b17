# Bug 314: imported and synced bans did not follow an alias

State: fixed

Found by: an [independent review](../reviews/review-of-edits-and-names.md). No release had it.

## How it showed

A ban that `bans copy` or `bans sync` brought in during a switch stayed in the old collection. And `bans sync` sent nothing under an alias, so a cluster where that alias named another collection never got its bans.

## Cause

Imports bypass the forwarding of clients' bans, and the list of names to sync had no aliases.

## Fix

An import reads the catalog afterwards, and repeats itself in the successor and in any collection that is taking or has taken one of the names. Aliases are synced.
A free name has no holder to forward an import, so its taker copies the bans a second time before the call is acknowledged. Such a row can show between the two steps.

## Tests

`test_takedowns_of_every_kind_outlast_a_switch`.
