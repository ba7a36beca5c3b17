# Bug 563: A restore lacks the bans that its collection imported after a rename

State: open

Found by: an independent test of the operator's tools.

## How it showed

Back `listings` up, rename it to `uk`, and create another `listings`. Give `uk` a ban with `bans copy`. A restore of the backup holds the row but lacks the ban, so an upsert or a release brings the row back.

## Likely cause

`backup.banSources` passes the later name's ledger through `InForce(roots…)`, which drops bans that were made in another collection. `readBans` sorts by `Note.Collection` only after that. The ledger of a later name should be an own source.

## Tests

`make regression ONLY=563`. The control bans the key in `uk` itself.
