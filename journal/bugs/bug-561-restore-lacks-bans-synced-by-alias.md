# Bug 561: A restore lacks the bans that were synced through an alias

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

`bans sync PLACE ALIAS` stored a ban, and a restore in another cluster showed the row.

## Cause

A sync stores bans under the name that it is given, and a restore read none under an alias.

## Fix

It also reads the bans in force under the aliases of the backed-up collection and its copies.

## Tests

The case of bug 561 in `test_operators_names_finds.py`.

## Cost

None.
