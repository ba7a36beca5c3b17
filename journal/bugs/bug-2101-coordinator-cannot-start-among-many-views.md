# Bug 2101: A new coordinator never started among many old views

State: fixed

Found by: an independent review of the design, as D2. 9f9d0494 has it too.

## How it showed

After [bug 2100](bug-2100-old-files-stay-after-a-long-backup.md), or 20 hours of a backup, any failover stopped sealing for good: `waits for the coordinator to start from the newest view: context deadline exceeded`.

## Cause

The first search for a ledger's end lists all its records and spares, so that a missing record is not taken for the end. A coordinator had 30 s for that, and every other node 60 s.
Only a running coordinator prunes them.

## Fix

Both now [last for as long as pages arrive](../handoff/deadlines-on-progress.md), and a backup no longer stops pruning.
One round prunes at most 1,024 records and as many spares, since a backlog of days would otherwise keep the collector from deleting files for hours.

We did not replace the listing with a search forward from the announced number. That search cannot see past two missing records, which is what the listing is for (bug 95).

## Tests

`TestTheNewestViewIsFoundHoweverManyCameBefore`, on a simulated clock. The review's own case passes in 102 s.

## Cost

A store that already has such a backlog delays each node's first view by about 10 s for each 100,000 objects, until the backlog has been pruned.
