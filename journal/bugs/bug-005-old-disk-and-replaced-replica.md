# Bug 5: an old disk and a replaced replica elected a leader

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

One replica died and was replaced, and another was drained. After a power cut the third came back with an old disk, and
the dead one came back too. They elected a leader from the founding members. An insert was lost and a takedown undone.

## Cause

Only replicas remembered that the members had changed. The drained one had deleted its folder, the dead one had never
heard, and the third had forgotten. A starting replica asks only the members that it knows of, and all of those answered.

## Fix

The object store holds a record of each log's committed members (`shardlog/record.go`). A replica reads it before it starts, and
again while it has no leader. A leader writes it, and removes no member until the present ones are recorded. So all but one of
the recorded members are still members, and the [rule for old disks](../log/old-disks.md) applies to them.

Asking the catalog's members instead was rejected. One that died before it got a vote would block a restart, and after a drain of
several nodes none of them need know anything yet.

## Tests

`TestOldDiskAndReplacedReplicaElectNobody`, `TestNoMemberLeavesUntilTheMembersAreRecorded` and the random
`TestFormerMembersNeverForkTheLog` in `internal/storage/raftlog`; `test_old_disk_meets_a_replaced_replica` on real processes.

## Cost

A replica lists one folder of the store when it starts, and every 1 to 8 s while it has no leader or leads and misses a node. A node
already needed the store to start. Each change of members writes one small object and a spare copy, under `logs/`, which stay until the collection
is dropped. A leader that cannot reach the store adds members but removes none. The time was not measured. Logs of 624ed7e have no
record until they next have a leader, and are not protected before then.

## Review

See the [review of the log](../reviews/review-of-the-log.md).
