# Bug 730: A returning replica's takedown is dropped, though its key was not listed again

State: open

Found by: an independent test of the fixes of the core.

## How it showed

Replicas that were cut off acknowledged a delete after `force-recover --accept-data-loss`. Before they returned, the new log took 600,000 other keys, or one partial update of that row.
The gateway then logged the key as spared, and the row stayed. With 100 other keys the delete applies. This is what remains of bug 690, and it breaks P43.

## Cause

`deleteAgain` uses a client's condition, which skips a key that the shard cannot check, and counts an edit as a new listing. The saved file is then removed.

## What is fixed

The keys that the condition skips are [sent again](../../internal/role/gateway/superseded.go) as a late call, whose guard looks up their last writes in the store. So writes of other keys no longer spare them.

## What remains

A partial update still spares its key, because the check sees only when a key was written, and not how. No fix of that was tried.
A key is also spared if the record of last writes has a gap, or if one call has spent 15 s on telling relisted keys from the others.

## Tests

`test_takedown_of_a_returning_replica_whose_key_was_not_listed_again`.
