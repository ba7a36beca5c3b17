# Bug 730: A returning replica's takedown is dropped, though its key was not listed again

State: open

Found by: an independent test of the fixes of the core.

## How it showed

Replicas that were cut off acknowledged a delete after `force-recover --accept-data-loss`. Before they returned, the new log took 600,000 other keys, or one partial update of that row.
The gateway then logged the key as spared, and the row stayed. With 100 other keys the delete applies. This is what remains of bug 690, and it breaks P43.

## Likely cause

`deleteAgain` uses a client's condition, which skips a key that the shard cannot check, and counts an edit as a new listing. The saved file is then removed.
It could look up the key's last write in the store, as a late call does.

## Tests

`test_takedown_of_a_returning_replica_whose_key_was_not_listed_again`.
