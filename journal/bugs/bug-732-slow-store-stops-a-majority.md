# Bug 732: A slow store and one dead follower stop a shard's takedowns

State: fixed

Found by: an independent test of the fixes of the core.

## How it showed

One follower was killed, and each read of the store took 2.2 s. The other two replicas had each other and etcd. After 12 s the shard had no leader, and refused deletes and strong reads.
That breaks P53 and P58. At 1.5 s it works, as 9c5d3a5 does at 2.2 s. The refusal says that a majority must be up, although one is.

## Cause

Since the fix of bug 641, which records this cost, a listing that takes over 2 s is no contact. The replicas can still read their shard's record.

## Fix

Contact is now a [lease](../../internal/cluster/rollcall.go). Any look that lists the roll calls and answers them all renews it, for 8 s from the look's start. `force-recover` waits it out (bug 733).
Looks overlap, so a listing may take up to 6.5 s, as in 9c5d3a5. This replaces both rules of bug 641.

A lease on each shard's record was not built, since it would take a request for each shard in place of one for each node.

## Cost

A node has up to five looks under way while the store is slow. Its contact can lapse during `force-recover` if a listing and its answer together take over 6.5 s.

## Tests

`test_takedown_with_a_slow_store_and_one_follower_down` and `TestANodeAnswersALongRollCallOrItsContactLapses`.
