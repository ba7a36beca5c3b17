# Bug 233: a gateway with an outdated catalog refuses every call and says that it is ready

State: open

Found by: an independent tester of the cluster's core.

## How it showed

One gateway's mount of the object store went away. The only collection was then released and loaded, or dropped and created again, through another gateway.
The first refused every search, since it could not read the new catalog, and said that it was ready for the whole 20 s. That breaks P66 of [the promises](../docs/promises.md).

## Cause

[Readiness](../internal/gateway/ready.go) asked only about a collection's views and logs, and not whether its definition was out of date. It also excused for ever a collection whose logs had told of a drop.

## Fix

None yet.

## Tests

`test_gateway_with_an_outdated_catalog_is_not_ready`, which is expected to fail.

## Cost

None.
