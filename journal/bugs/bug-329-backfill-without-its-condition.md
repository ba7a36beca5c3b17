# Bug 329: a backfill by an older pymilvus brought back deleted rows

State: fixed

Found by: an [independent review](../reviews/review-of-edits-and-names.md). No release had it.

## How it showed

The guide's backfill, run with pymilvus 3.0.2, put back a row that had been deleted since the iterator read it.

## Cause

That SDK accepts `write_condition` and does not send it, so the call is a plain upsert.

## Fix

`Connect` tells the SDK's version, and one bit of the client's identifier carries it to every gateway. A successor that is being filled refuses that SDK's plain upserts.

I first tried to design a rule for every caller: a plain write may revive a key in the successor only if the key is live in the original. It has a race, because a takedown goes to the successor first.
Forwarding it a second time afterwards closes that one, but can then erase a relisting. Outside a backfill the call cannot be told from an honest upsert, so that stays a known issue.

## Tests

`test_a_backfill_by_an_sdk_that_drops_its_condition`.
