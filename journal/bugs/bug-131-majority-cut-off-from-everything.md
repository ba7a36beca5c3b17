# Bug 131: a majority that is cut off from everything goes on after force-recover

State: partly fixed. The rest is [bug 572](bug-572-every-replica-cut-off-during-a-force.md).

Found by: the independent [review of the log](../reviews/review-of-the-log.md).

This fix has since been replaced: see [Forced recovery needs proof](../log/force-needs-proof.md). Its tests now expect the command to refuse.

## How it showed

Two replicas and a gateway were cut off from the other nodes, from etcd and from the object store, but not from their clients.
An operator took them for lost, and ran `force-recover --accept-data-loss`. They went on acknowledging writes and takedowns, which were lost when the partition healed.

## Cause

No message reaches them, so nothing can tell them to stop. No message leaves them, so the command cannot tell them from machines that are gone.

## Fix

The command must go on when the machines are really gone, so only the old replicas can prevent this, by stopping by themselves.

A node that has not reached the store for 8 s is now *cut off*. At first it also had to have lost etcd, which left out a side that had a majority of the meta nodes. Its replicas lead only while they hear from every other voter.
The command takes over 8 s to give a node up, and forces a replica that the others do not hear. So they have stopped by then. That closes the history above.

The command's help and the runbook say to stop the missing nodes first. It refuses if they can reach the store, and those that
were only paused are [fenced](bug-129-paused-majority-after-a-force.md).

## Tests

`test_force_recover_beside_a_majority_that_keeps_etcd` and the case `stays away` of `test_force_recover_beside_a_majority_that_is_cut_off` must now pass.

## Cost

While the store has been out for 8 s **and** one of a shard's replicas is down, that shard has no leader, so it refuses takedowns too. It resumes when either returns. An outage of the store alone stops nothing.
No format changed.

## Review

An independent review agrees that the old side cannot tell a forced recovery from an outage of the store during which one replica is down.
The reviewer wrote the first rule, which spared that outage. Its cost was accepted later, since the other choice loses acknowledged takedowns.

See also [the second review](../reviews/review-of-identical-calls.md).
