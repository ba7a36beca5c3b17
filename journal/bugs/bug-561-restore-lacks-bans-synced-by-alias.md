# Bug 561: A restore lacks the bans that were synced through an alias

State: open

Found by: an independent test of the operator's tools.

## How it showed

With the alias `listings` for `v1`, run `backup listings`, ban a key, and run `bans sync PLACE listings`. In another cluster, `restore listings --as v1` shows the banned row and exits with 0, although the place has the ban. The first cluster had been retired.

## Likely cause

The sync stores the bans under the name that was typed. `backup.banSources` reads the ledgers of collections' own names and the target's, and of no alias. A sync with no names stores both.

## Tests

`make regression ONLY=561`. The control syncs `v1`.
