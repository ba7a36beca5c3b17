# Bug 842: A lookup says that a banned key has no ban if its file is lost

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

Both copies of a file of bans are lost. Writes of the key are still refused. `bans/get` and `bans/list` succeed and show no ban, and `status` exits with 0.

## Cause

Lookups and listings read the ledger's files, and not its counts, as backups did before bug 770.

## Fix

The REST calls and the commands share `FindBans` and `ListBans` in the gateway, which fail with the loss and its remedy.
A lookup whose keys all have a ban in force still answers, so those can be lifted. `status` shows what the replicas find, within minutes. See [Repairing the ledger of bans](../log/repairing-bans.md).

## Tests

`test_lookup_does_not_say_that_a_banned_key_has_no_ban`.

## Cost

Any other lookup lists the ledger once more. The first after a change of its files reads them all, once for each gateway. Under a dropped name every one does.
