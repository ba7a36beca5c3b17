# Bug 330: a row that expired during a backfill showed again

State: fixed

Found by: an [independent review](../reviews/review-of-edits-and-names.md). No release had it.

## How it showed

Under `collection.ttl.seconds`, a row that had expired in the old collection was back after the switch.

## Cause

A copy is a write, so it started the row's time again.

## Fix

A conditional upsert to a successor that is being filled reads the originals, and keeps their times of writing. The original's purge runs an hour late meanwhile, so that a slow copy still finds its row.

Forwarding the purge's deletes was the other option. It leaves the rows that expire between the last purge and the switch, gives every other row up to twice its life, and can erase a row that is being renewed.
The fix costs one Strong read for each batch of copies, and only when both collections have such a TTL.

## Tests

`TestNamesThatMove/a_copy_expires_with_its_original`.
