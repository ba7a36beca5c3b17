# Bug 732: A slow store and one dead follower stop a shard's takedowns

State: open

Found by: an independent test of the fixes of the core.

## How it showed

One follower was killed, and each read of the store took 2.2 s. The other two replicas had each other and etcd. After 12 s the shard had no leader, and refused deletes and strong reads.
That breaks P53 and P58. At 1.5 s it works, as 9c5d3a5 does at 2.2 s. The refusal says that a majority must be up, although one is.

## Likely cause

Since the fix of bug 641, which records this cost, a listing that takes over 2 s is no contact. The replicas can still read their shard's record.
A lease on that record, which `force-recover` waits out, would let them go on.

## Tests

`test_takedown_with_a_slow_store_and_one_follower_down`.
