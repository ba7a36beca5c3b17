# Bug 497: Bans vanish unnoticed if both copies of an older file of their ledger are lost

State: fixed

Found by: an independent reading of the project's records (K11).

## How it showed

If both copies of an older file of a ledger were removed, replicas started without its bans and reported nothing.

## Cause

A replica checked only that the ledger had its log's last sealed ban.

## Fix

After a seal of bans, a replica stores how many records its shard's range has. One that loads fewer reports `bans_unreadable`, until the file is back or a sync has brought its bans.
A list of the files would not do: an older program merges them, and a sync brings the same bans in another file.

A move of a name, its next holder, a backup and a sync check the count too (bugs 688, 763 and 770).

The count was first taken from the ledger, in the background. Above 65,536 bans it lagged by up to one in 64, it missed a seal that came during it, and it took new bans for lost ones.
It now comes from the replica's memory, and is stored before the seal succeeds. Only a replica that is still loading its bans counts the ledger.

A rollback of the whole cluster or a forced recovery can still lose bans, and an export carries none.

## Tests

`TestTheLossOfAnOlderFileIsNoticedUntilItsBansAreBack`, `test_loss_of_a_few_bans_among_many_is_noticed` and `test_new_bans_do_not_hide_the_loss_of_older_ones`.

## Cost

A seal with bans waits for one more small write. A count that an operator deletes comes back at the next ban, unless the replicas that knew the lost bans have been restarted.
