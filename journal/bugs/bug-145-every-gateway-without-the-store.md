# Bug 145: reads stopped after 1 GiB or five and a half minutes of writes when every gateway lacked the store

State: fixed

Found by: the independent [review of progress](../reviews/review-of-progress.md).

## How it showed

The only gateway lost the store, while the other nodes kept it and sealed 1.2 GB of upserts. The gateway then refused reads, although P58 says that they go on.

## Cause

This is what remained of [bug 50](bug-050-memory-without-store.md). A gateway opened new views only from the store. Until it could, it kept every write since its view in memory, and the query nodes kept that view.
It [gave the view up](../../internal/cluster/serving/stuck.go) after 1 GiB, to bound its memory, or after five and a half minutes of new views, so that deleted rows could be erased.

## Fix

A gateway that is stuck while no other is up to date now [reads](../../internal/cluster/serving/proxy.go) the catalog, the views and the centroids of new regions
[through a meta or an index node](../../internal/cluster/proxy.go). So it trims its mirrors and leases no old view, and neither limit is reached. It still reports `store_unreachable`,
and returns to the store once its own reads succeed. If those nodes have lost the store too, nothing is sealed, and the gateway needs no new view.

A gateway still cannot start without the store, or change the catalog.

## Tests

`test_reads_go_on_through_a_gibibyte_of_writes_when_every_gateway_loses_the_store` shows the limit on bytes. `test_the_only_gateway_gets_new_views_while_its_store_hangs` shows that
the lease with the limit on time is let go, but no test waits for that limit. `TestAProxyStoreReadsThroughTheFirstNodeThatCan` checks the reads.

## Cost

The protocol has a new call. In such an outage a gateway's views are up to half a second late, and the meta or index node that it asks makes its reads. This was not measured.

## Review

An [independent review](../reviews/review-of-outages.md) paused the nodes that make the reads, and found no fault.
