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

A move of a name, its next holder, a backup and a sync check the count too (bugs 688, 763 and 770).

Still open: above 65,536 bans in a shard, the count lags by up to one in 64. An exact one would read the whole ledger at every seal with a ban, or be kept by the replica. Neither was built.
A seal that comes during a count starts no other, so its bans may stay uncounted until the next ban.
That is the likely reason why a wait for the count of 70,000 bans timed out in 2 of 8 runs on a loaded machine. The open case therefore does not wait for one.
A count also cannot tell the lost bans from as many that were made or imported since. A rollback or a forced recovery can still lose bans, and an export carries none.

## Tests

`TestTheLossOfAnOlderFileIsNoticedUntilItsBansAreBack` shows the fixed part. `test_loss_of_a_few_bans_among_many_is_noticed` is expected to fail.

## Cost

A seal with bans reads up to about 2 MB of the ledger again, in the background.
