# Bug 497: Bans vanish unnoticed if both copies of an older file of their ledger are lost

State: open

Found by: an independent reading of the project's records (K11).

## How it showed

If both copies of an older file of a ledger were removed, replicas started without its bans and reported nothing.

## Cause

A replica checked only that the ledger had its log's last sealed ban.

## Fix

After a seal of bans, a replica stores how many records its shard's range has. One that loads fewer reports `bans_unreadable`, until the file is back or a sync has brought its bans.
A list of the files would not do: an older program merges them, and a sync brings the same bans in another file.

Still open: above 65,536 bans in a shard, the count lags by up to one in 64. A backup or a move of a name does not check it, and neither does a later collection with more shards.
A rollback or a forced recovery can still lose bans, and an export carries none.

## Tests

`TestTheLossOfAnOlderFileIsNoticedUntilItsBansAreBack` shows the fixed part. None shows the rest.

## Cost

A seal with bans reads up to about 2 MB of the ledger again, in the background.
