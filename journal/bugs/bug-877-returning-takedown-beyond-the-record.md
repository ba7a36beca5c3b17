# Bug 877: A returning replica's takedown is dropped if the record of written keys does not reach back to it

State: open

Found by: the work on [bug 730](bug-730-returning-takedown-is-spared.md), of which it is the rest.

## How it showed

A cut-off replica acknowledged a delete, and the new log edited that row. The files of written keys were then lost. The replica returned, and the gateway logged the key as spared.

## Cause

The shard cannot tell whether the key was listed again. The record also drops most written keys after 25 hours, so a replica that returns to a busy shard later than that meets the same gap.

## Fix

None was built. Deleting in doubt would lose relisted rows. Keeping written keys for longer after a forced recovery would narrow the gap, but P51 lists how long their digests stay.

## Tests

The case `record_lost` of `test_takedown_of_a_returning_replica_whose_key_was_not_listed_again` is expected to fail.
