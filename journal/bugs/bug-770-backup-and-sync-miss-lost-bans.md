# Bug 770: A backup or a sync does not notice that a file of bans is lost

State: fixed

Found by: an independent reading of the project's records, as part of bug 497.

## How it showed

Both copies of a file of bans were lost. A backup and a sync succeeded without those bans, and so did a restore of that backup.

## Cause

They copied the ledger's files, and did not read its counts.

## Fix

A backup asks the gateway to check each related name, and its manifest counts the lost bans too. A restore that finds fewer already reports a gap, which needs consent.
The backup is still made, with a warning, since a damaged store is when one is most needed. A sync and `bans copy` first copy what there is, which may be the repair, and fail if bans are still missing.
A gateway of 9c5d3a5 cannot check.

## Tests

The case `backup` of `test_copy_of_bans_notices_that_a_file_of_them_is_lost`.

## Cost

Each of those commands reads the ledger once more.
