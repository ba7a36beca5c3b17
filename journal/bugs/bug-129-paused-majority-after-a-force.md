# Bug 129: a paused majority woke after force-recover, and lost a takedown

State: fixed

Found by: the independent [review of the log](../reviews/review-of-the-log.md).

## How it showed

Two replicas and a gateway were paused, and `force-recover --accept-data-loss` went on from the third. When they woke, they went on with
the old log until they heard of the new one. They acknowledged a delete that was then lost, and a strong query showed a row that the new log had taken down.
The same happened when they had been cut off, and got the store back just before the command recorded its decision.

## Cause

A running replica read the [record](bug-005-old-disk-and-replaced-replica.md) only in the background, up to 8 s apart, and went on leading meanwhile.
And the command's roll call came before the record, so a node could come back between the two unnoticed.

## Fix

A replica that finds that it has not run for 2 s, on either clock, does not lead until it has read the record again. It follows and votes as usual, and
asks its peers, so a replica of the new epoch can tell it too. If neither has spoken after 5 s it may lead again, since writes must go on without the store.

The command holds a second roll call after it has written the record, and does not force the shard if a missing node has come back. So a node that
comes back sooner is found, and one that comes back later reads the record first.

A majority that can reach neither the store nor the new log is [bug 131](bug-131-majority-cut-off-from-everything.md).

## Tests

`TestPausedMajorityCommitsNothingAfterAForce` and `TestPausedReplicasLeadAgain` in `internal/storage/raftlog`. On real processes:
`test_paused_majority_wakes_after_a_force`, and both cases of `test_force_recover_beside_a_majority_that_is_cut_off`.

## Cost

A recovery that may lose writes takes one more roll call, of 3.5 s, or two if another shard's is under way. After a pause, or a step forward of the wall clock, of 2 s or more,
each replica reads the record. If that takes over 200 ms, a leader steps down. If all of a shard's replicas are affected while the store is down, writes wait
5 s longer. No format changed.
