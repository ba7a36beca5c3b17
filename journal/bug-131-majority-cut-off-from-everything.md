# Bug 131: a majority that is cut off from everything goes on after force-recover

State: shown impossible

## How it showed

Two replicas and a gateway were cut off from the other nodes, from etcd and from the object store, but not from their clients.
An operator took them for lost, and ran `force-recover --accept-data-loss`. They went on acknowledging writes and takedowns, which were lost when the partition healed.

## Cause

No message reaches them, so nothing can tell them to stop. No message leaves them, so the command cannot tell them from machines that are gone.

## Fix

There is none that keeps the other promises. The command must go on when the machines are really gone, so only the old replicas could prevent this, by
stopping when a lease from the store or from etcd runs out. But when all of a shard's replicas are cut off together ([bug 61](bug-061-every-replica-gone.md)),
they see exactly what they see in an outage of the store and the meta nodes, in which writes are promised to go on.

A narrower rule is possible: a leader could stop if it misses a replica and cannot read the store. It was not built. It would refuse every takedown whenever one
stream node is down during an outage of the store, with no operator's mistake, and it would still leave the case above.

The command's help and the runbook say to stop the missing nodes first. It refuses if they can reach the store, and those that
were only paused are [fenced](bug-129-paused-majority-after-a-force.md).

## Tests

The case `stays away` of `test_force_recover_beside_a_majority_that_is_cut_off`, which is expected to fail.

## Cost

None.
