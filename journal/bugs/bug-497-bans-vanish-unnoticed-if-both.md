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

Still open: above 65,536 bans in a shard, the count lags by up to one in 64. A move of a name and a later collection with more shards now check it (bug 688).
A backup, a sync and the drop of a renamed collection do not. A sync is the repair, and to refuse every backup or drop until then would do more harm.
A rollback or a forced recovery can still lose bans, and an export carries none.

## Tests

`TestTheLossOfAnOlderFileIsNoticedUntilItsBansAreBack` shows the fixed part. The case `backup` of `test_copy_of_bans_notices_that_a_file_of_them_is_lost` is expected to fail.

## Cost

A seal with bans reads up to about 2 MB of the ledger again, in the background.
