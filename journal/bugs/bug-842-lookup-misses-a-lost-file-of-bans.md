# Bug 842: A lookup says that a banned key has no ban if its file is lost

State: open

Found by: an independent test of upgrades and the operator's tools.

## How it showed

Both copies of a file of bans are lost. Writes of the key are still refused. `bans/get` and `bans/list` succeed and show no ban, and `status` exits with 0.

## Likely cause

Lookups and listings read the ledger's files, and not its counts, as backups did before bug 770.

## Tests

`test_lookup_does_not_say_that_a_banned_key_has_no_ban`.
