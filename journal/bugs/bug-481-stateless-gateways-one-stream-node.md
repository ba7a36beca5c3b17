# Bug 481: With stateless gateways, one stream node that cannot reach the query nodes fails a third of queries

State: fixed

Found by: an independent test of the log and the gateways (L7).

## How it showed

From 10 s to 34 s after the cut, 18 of 60 queries failed, while both gateways were ready and two replicas were well (P66, P137).

## Cause

A replica said that it was ready if it had its leases and a view. Only gateways checked that they could reach the query nodes, and a gateway took a replica's failure as final.

## Fix

A replica's node now [makes that check](../../internal/cluster/serving/isolation.go) too. While its test reads fail and another replica's succeed, it says that it is not ready, and its failures send a gateway to the others.

The other's proof is needed. Without it, an outage of the query nodes would make every replica unready, and so every gateway, and a load balancer would stop passing on takedowns.

## Tests

`test_L7_queries_go_on_while_one_stream_node_cannot_reach_the_query_nodes`.

## Cost

Nothing is sent while all is well. Reads that reach the replica in the first seconds of a cut wait until it has found out.
