# Bug 130: reads stay refused after force-recover when etcd's majority is gone too

State: fixed

Found by: the independent [review of the log](../reviews/review-of-the-log.md).

## How it showed

Two machines of three, each with every role, were lost. force-recover brought the log back on the third, and writes worked.
Reads of a region whose two copies had been on the lost machines were refused.

## Cause

Only a coordinator gives regions to query nodes, and none is elected without a majority of the meta nodes.

## Fix

force-recover now ends by recovering etcd, if no majority of etcd answers the node that it asks ([bug 185](bug-185-force-recover-trusts-an-old-lease.md)). Meta nodes answer the roll call too. If no majority of them does,
the command leaves a permit in the store, with which those that are left found one new generation of etcd. A coordinator is elected, and places the regions as usual.
This needs no consent, since etcd holds nothing that is not rebuilt.

The others join that generation if they return. If they were only cut off and kept their own, they now notice the newer one within 5 s of reaching the store.

The permit serves once. If the last meta node restarts before another is back, the command must be run again.

## Tests

`test_reads_after_two_of_three_machines_are_lost` and `test_the_last_meta_node_goes_on_and_the_others_return`. `TestTheLastMemberFoundsAGenerationWhenItIsLet` and `TestAWholeClusterGivesWayToANewerGeneration`.
`TestANewerGenerationIsNoticedThroughASlowStore`.

## Cost

Each meta node lists one empty folder of the store every 1.5 s, and reads the ledger of generations every 5 s. Without etcd the command takes one more roll call, of 3.5 s,
and waits for the new etcd. The store gains one small object under `meta/minority/` for each such recovery.

## Review

See [the review](../reviews/review-of-identical-calls.md).
