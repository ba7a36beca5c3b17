# Bug 995: The steps that an error gives for a lost file of bans fail if it was the newest

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

Both copies of a shard's newest file of bans were lost. The error says to restart the stream nodes, delete the tallies and repeat the bans.
Done at once, that left listings failing, and after the next restart the shard took no rows. Done 100 s later, it left the shard taking no rows until the steps were repeated. For an older file it worked.

## Cause

A replica that still has the lost ban in its log counts it again in `tallyBans`. One that has it in its snapshot expects it in `loadBans`, whatever the tallies say.

## Fix

A replica now stores again the lost records that it has in its log, its snapshot or its memory, so it neither counts nor expects one that the ledger lacks. The error no longer says to restart anything. See [Repairing the ledger of bans](../log/repairing-bans.md).

## Tests

`test_the_last_resort_for_a_lost_file_of_bans_works` and `test_the_steps_for_bans_that_no_replica_has`.
