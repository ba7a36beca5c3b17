# Bug 234: a gateway that is cut off from the query nodes says that it is ready

State: open

Found by: an independent tester of the cluster's core.

## How it showed

One gateway reached the stream and meta nodes but no query node, as with a wrong firewall rule. Each of its searches failed after 5 s, while the other gateway answered.
It reported `peers_unreachable`, and said that it was ready. That breaks P66 of [the promises](../docs/promises.md).

## Cause

[Readiness](../internal/gateway/ready.go) asked only about a collection's views and logs. The query nodes were tested only for a view that was out of date.

## Fix

None yet.

## Tests

`test_gateway_that_is_cut_off_from_the_query_nodes_is_not_ready`, which is expected to fail.

## Cost

None.
