# Bug 233: a gateway with an outdated catalog refused every call and said that it was ready

State: partly fixed. The rest is [bug 258](bug-258-gateway-that-lacks-a-new-collection-is-ready.md).

Found by: an independent tester of the cluster's core.

## How it showed

One gateway's mount of the object store went away. The only collection was then released and loaded, or dropped and created again, through another gateway.
The first refused every search, since it could not read the new catalog, and said that it was ready for the whole 20 s. That breaks P66 of [the promises](../../test/promises/promises.md).

## Cause

[Readiness](../../internal/cluster/serving/ready.go) asked only about a collection's views and logs, and not whether its definition was out of date. It also excused for ever a collection whose logs had told of a drop.

## Fix

A gateway that knows a collection to have changed, and has tried for a second to read the catalog, [asks the others](../../internal/cluster/serving/isolation.go) about that name. It is unready after two checks in a row at which one of them
reads the catalog from the store, and then the collection from the query nodes, within 250 ms. So a store that is down or slow for every gateway makes none unready, and nor does a drop whose name is not used again.
A gateway that has such troubles itself, or is unready, vouches for nothing.

A gateway that has never seen the collection's name still says that it is ready (bug 258).

## Tests

`test_gateway_with_an_outdated_catalog_is_not_ready` and `test_gateway_with_an_outdated_catalog_is_ready_while_no_other_has_the_store`.

## Cost

A new call between gateways (protocol version 32). While a gateway is in this state, each of the others reads the catalog and looks up one key up to four times a second. If they need over 250 ms for that, it stays ready.
