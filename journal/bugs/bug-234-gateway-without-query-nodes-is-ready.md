# Bug 234: a gateway that is cut off from the query nodes says that it is ready

State: fixed

Found by: an independent tester of the cluster's core.

## How it showed

One gateway reached the stream and meta nodes but no query node, as with a wrong firewall rule. Each of its searches failed after 5 s, while the other gateway answered.
It reported `peers_unreachable`, and said that it was ready. That breaks P66 of [the promises](../../test/promises/promises.md).

## Cause

[Readiness](../../internal/cluster/serving/ready.go) asked only about a collection's views and logs. The query nodes were tested only for a view that was out of date.

## Fix

A gateway tests a collection with a read of its own in two cases: its reads have failed for a second with no success between, or it has been unable for 6 s to connect to any owner of some region.
While the test fails it asks the others, as in [bug 233](bug-233-gateway-with-an-outdated-catalog-is-ready.md), and is unready if one of them can read the collection. The tests go on until one succeeds, with or without clients.
Query nodes that are down for every gateway make none unready.

The first fix had only the second case. It took 8 s, and an independent tester found that it never acted on a quiet gateway, because dialling stops 2 s after the last send.
A failed read had been rejected as a sign, since a busy gateway has those too. But a busy gateway also has successes.

## Tests

`test_gateway_that_is_cut_off_from_the_query_nodes_is_not_ready`, `test_quiet_gateway_that_is_cut_off_from_the_query_nodes_is_not_ready`
and `test_gateway_without_query_nodes_is_unready_only_while_another_has_them`.

## Cost

A gateway in this state looks up one key in each such collection about twice a second, and the others do as in bug 233. It stays ready if the other gateways lack the object store.
