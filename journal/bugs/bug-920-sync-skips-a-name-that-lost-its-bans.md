# Bug 920: A sync of all names skips a dropped name that has lost all its bans

State: fixed

Found by: a lead from an independent test of upgrades and the operator's tools.

## How it showed

Both copies of a collection's only file of bans were lost, and it was dropped. `bans sync` with no names exited with 0, and did not mention it.

## Cause

`ban.Names` looked only for files and links.

## Fix

A tally counts too.

## Tests

`test_sync_of_all_names_notices_that_a_dropped_name_has_lost_its_only_file`.
