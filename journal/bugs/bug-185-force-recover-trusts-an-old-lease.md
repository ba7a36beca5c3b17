# Bug 185: force-recover leaves etcd without a majority while the node's lease has yet to run out

State: fixed

Found by: the regression tests.

## How it showed

`test_the_last_meta_node_goes_on_and_the_others_return` failed once in CI at 2bde2fa, and then in 3 of 60 runs of its first half.
Two meta nodes of three were killed. Five seconds later force-recover said "1 of 1 shards are working" and ended at once, with no error.
No coordinator was elected, so nothing was sealed, and a flush timed out after 15 s. Running the command again would have helped, but nothing said so.

## Cause

The fix of [bug 130](bug-130-reads-without-a-coordinator.md) took the node's lease for proof that etcd works. A lease lasts 4 s from its last renewal, so it outlives etcd's majority.
Moreover, etcd's leader renews leases without consulting its followers. If the survivor was the leader, it went on doing so for up to 2 s, until it noticed that it was alone.
So for 3 to 6 s after the loss the command skipped the recovery of etcd. The test waits 5 s, and failed when the survivor was the leader and a renewal fell in its last second.

## Fix

The command now skips that recovery only if etcd answers a linearizable read that began after the question (`meta.Client.HasQuorum`), which takes a majority.
The same read decides after the roll call, and shows that the new etcd is running.

The lease has two other uses, and both are safe. Recovering a shard trusts the list of members while it lasts, which only makes the command wait longer for a dead node.
A stream node is not [cut off](bug-131-majority-cut-off-from-everything.md) while it lasts, but it ends within 6 s, and the command takes 9 s to give a node up.

## Tests

`TestEtcdIsRecoveredBeforeTheNodesLeaseRunsOut` runs the recovery straight after the loss. Without the fix it failed 10 times in 10. The test that failed in CI is unchanged.

## Cost

One read of etcd for each force-recover. Just after the majority is lost, the command waits up to 4 s for that read. No format or protocol changed.

## Review

See [the review of bugs 185 to 189](../reviews/review-of-bugs-185-to-189.md).
