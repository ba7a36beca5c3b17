# Bug 131: a majority that is cut off from everything goes on after force-recover

State: partly fixed; the rest is shown impossible

Found by: the independent [review of the log](../reviews/review-of-the-log.md).

## How it showed

Two replicas and a gateway were cut off from the other nodes, from etcd and from the object store, but not from their clients.
An operator took them for lost, and ran `force-recover --accept-data-loss`. They went on acknowledging writes and takedowns, which were lost when the partition healed.

## Cause

No message reaches them, so nothing can tell them to stop. No message leaves them, so the command cannot tell them from machines that are gone.

## Fix

The command must go on when the machines are really gone, so only the old replicas can prevent this, by stopping by themselves.

A node that has not reached the store for 8 s, and has no lease in etcd, is now *cut off*. Its replicas lead only while they hear from every other voter.
The command takes 9 s to give a node up, and forces a replica that the others do not hear. So they have stopped by then. That closes the history above.

These are left. In each, the old replicas see exactly what they see when writes are promised to go on.

| The side that is cut off | To it, that looks like |
|---|---|
| Has every replica of the shard ([bug 61](bug-061-every-replica-gone.md)) | An outage of the store and the meta nodes |
| Has a majority of the meta nodes, as two of three all-role machines do | An outage of the store, during which one machine is down or restarts |

A node that reaches the store between the command's two roll calls, and at no other time, can also go on for a few seconds too long.

The command's help and the runbook say to stop the missing nodes first. It refuses if they can reach the store, and those that
were only paused are [fenced](bug-129-paused-majority-after-a-force.md).

## Tests

`test_force_recover_beside_a_majority_that_keeps_etcd` is expected to fail. The case `stays away` of `test_force_recover_beside_a_majority_that_is_cut_off` must now pass, as must
`TestAMajorityThatIsCutOffLeadsOnlyWithEveryVoter`.

## Cost

While the store, etcd's majority and one of a shard's replicas are **all** down, that shard has no leader, so it refuses takedowns too. It resumes when any of the three returns.
No format changed.

## Review

An independent review agrees with the argument for the two cases in the table: the old side's view is the same in both histories, for any length of time. It found that the
first version of this page claimed too much. That weighed only a rule that ignores etcd, which would refuse takedowns whenever a stream node is down during an outage of the store.
The reviewer wrote the narrower rule above.

See also [the second review](../reviews/review-of-identical-calls.md).
