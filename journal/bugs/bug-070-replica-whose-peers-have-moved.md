# Bug 70: a replica whose peers had moved kept its old log for good

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A stream node died and was replaced, and the shard's other two replicas were drained. When the node returned it kept its log,
with a deleted row in it, and a drain of it never ended.

## Cause

A replica drops its log when it hears of committed members that leave it out. It asked only its former peers, which had deleted theirs.

## Fix

It reads the members in the object store, as in [bug 5](bug-005-old-disk-and-replaced-replica.md). It does so at its start and while it
has no leader, so one that was only paused or cut off finds out too.

## Tests

`TestReplicaWhosePeersHaveMovedDropsItsLog` and `TestFormerMembersNeverForkTheLog` in `internal/storage/raftlog`;
`test_returning_replica_whose_peers_have_moved` on real processes.

## Cost

None beyond that of bug 5.

## Review

See the [review of the log](../reviews/review-of-the-log.md).
A [later review](../reviews/review-of-the-round.md) paused the node instead of killing it, and stopped its former peers. It also kept a node away while the collection was dropped and created 150 times. Both gave up their old logs.
