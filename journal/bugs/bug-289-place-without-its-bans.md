# Bug 289: a restore from a place that had lost `bans/` had no bans, and said nothing

State: fixed

Found by: [an independent review](../reviews/review-of-the-restore-rule-and-bans.md).

## How it showed

A backup was restored in another cluster from a place without that folder, as when only the collection's folder is copied. The restore exited with 0, and gave no warning.

## Cause

A missing ledger looks like an empty one, and no manifest said that there had been bans.

## Fix

A backup reads the ledgers back and records how many records each has. A restore that finds fewer, in the place and the cluster together, needs consent.
The files' names would not do, since merges replace them. A count misses a loss if the cluster has as many other bans under that name.

## Tests

`make regression ONLY=289` fails without the fix.

## Cost

A backup and a restore each read the ledgers once more.
