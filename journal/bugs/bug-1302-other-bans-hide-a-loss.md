# Bug 1302: Other bans hide the loss of a file of bans

State: fixed

Found by: the author of [the repair of bans](../log/repairing-bans.md), who left the first case. The others were found while curing it.

## How it showed

A dropped collection's ledger had lost a file. A sync of as many other bans under its name then made the name usable, and the banned keys could be written.
So did new bans in the name's next collection, whose replicas were waiting for the lost ones. If every file was lost, those replicas did not wait at all.

## Cause

A tally was only a count, so any record made up for any other. A replica did not read a ledger that had tallies and no files.

## Fix

A tally has its records' checksum, and a ledger that is short is [met only by those very records](../log/repairing-bans.md#proving-a-repair). A tally makes a ledger worth reading.
A restore under the name, which needs consent to the loss, now lowers the tallies. It had worked only when every file was lost, since its replicas then read nothing.

## Tests

`TestOnlyTheLostRecordsMakeUpForALoss`, `test_other_bans_that_are_synced_under_a_dropped_name_hide_no_loss`, `test_new_bans_hide_no_loss_from_the_names_next_collection` and `test_ledger_that_has_lost_every_file_stops_the_names_next_collection`.

## Cost

A sync under a dropped name reads its ledger once more for each 16,384 records. So does a seal of bans by a replica that has yet to read it.
