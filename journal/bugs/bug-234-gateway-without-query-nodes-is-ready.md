# Bug 234: a gateway that is cut off from the query nodes says that it is ready

State: partly fixed

Found by: an independent tester of the cluster's core.

## How it showed

One gateway reached the stream and meta nodes but no query node, as with a wrong firewall rule. Each of its searches failed after 5 s, while the other gateway answered.
It reported `peers_unreachable`, and said that it was ready. That breaks P66 of [the promises](../../docs/promises.md).

## Cause

[Readiness](../../internal/cluster/serving/ready.go) asked only about a collection's views and logs. The query nodes were tested only for a view that was out of date.

## Fix

A gateway that has been unable for 6 s to connect to any owner of some region, and whose test read fails, asks the others as in [bug 233](bug-233-gateway-with-an-outdated-catalog-is-ready.md). It is unready while one of them can read the collection.
Query nodes that are down for every gateway make none unready.

It is still ready for about the first 8 s, where P66 allows 2 s. It also stays ready if it can connect but gets no answers, or if the other gateways lack the object store.
A quicker sign, such as a failed read, also appears on a gateway that is merely busy, and turning its clients away would overload the next one.

An independent tester then found that a quiet gateway stays ready for as long as the cut lasts. With one search every 5 s, all failed and it was ready for the whole 31 s.
[Dialling](../../internal/net/transport/network.go) stops 2 s after the last send, and the next send starts the 6 s afresh.

## Tests

`test_gateway_without_query_nodes_is_unready_only_while_another_has_them` shows the fix. `test_gateway_that_is_cut_off_from_the_query_nodes_is_not_ready` shows the first seconds,
and `test_quiet_gateway_that_is_cut_off_from_the_query_nodes_is_not_ready` shows the quiet gateway. Those two are expected to fail.

## Cost

A gateway in this state looks up one key in each such collection about twice a second, and the others do as in bug 233.
