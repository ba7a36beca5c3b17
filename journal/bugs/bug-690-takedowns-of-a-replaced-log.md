# Bug 690: a replica that returned after force-recover discarded its takedowns

State: fixed

Found by: the work on [bug 572](bug-572-every-replica-cut-off-during-a-force.md), of which it is a part.

## How it showed

Replicas that were cut off acknowledged deletes and bans after a forced recovery. The cut was healed, and the rows showed for good.

## Cause

A replica dropped its log as soon as it heard of a later epoch. Even before that, it trimmed the log to the floor of views that the new log had sealed.

## Fix

The replica first [saves](../../internal/role/stream/superseded.go) its unsealed deletes and bans in a synced file, and passes them to a gateway until one has [applied](../../internal/role/gateway/superseded.go) them.
After a pause or a loss of the store, it takes no floor from a view until it has read the shard's record again.

Each delete applies only if its key has not changed since, because an unconditional one would erase a new listing. A ban applies regardless.
The shard also spares a key that it cannot check, as bug 730 describes. The gateway logs how many keys were spared, the first 100 of each call, and how many rows the old log had.
The two logs' timestamps are compared, so their clocks decide the order of a delete and a listing that are close in time.

## Tests

`test_takedowns_of_replicas_that_return_after_force_recover`.

## Cost

A new message, which waits for cluster version 34. A delete whose outcome was unknown may apply when its replica returns.
