# Bug 688: A lost file of bans goes unnoticed when its name moves

State: fixed

Found by: an independent reading of the project's records, as part of bug 497.

## How it showed

Both copies of a file of bans were lost. After a switch of the alias, or in a later collection with more shards, its keys could be written, and nothing reported it.

## Cause

Only a replica compared a ledger with its counts, and only with those that lay within its own shard.

## Fix

A replica checks every count that overlaps its shard. A switch, a rename or a drop of an alias is refused while the holder's ledger is short.

## Tests

`TestTheLossOfAnOlderFileIsNoticedUntilItsBansAreBack`, and the case `switch` of `test_copy_of_bans_notices_that_a_file_of_them_is_lost`.

## Cost

Each such move reads the ledger once more. After a change in the number of shards, a replica that starts also reads the earlier shards' ranges that overlap its own.
