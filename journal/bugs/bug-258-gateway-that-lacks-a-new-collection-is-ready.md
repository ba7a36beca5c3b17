# Bug 258: a gateway without the object store refuses a new collection's calls, and says that it is ready

State: fixed

Found by: an independent tester of the fixes of bugs 230 to 237.

## How it showed

One gateway's mount of the object store went away, and a collection with a new name was created through another. The first failed all 74 searches of it, since it could not read the catalog,
and said that it was ready throughout. That breaks P66 of [the promises](../../test/promises/promises.md). No answer was wrong, and it still served the older collections.

## Cause

The fix of [bug 233](bug-233-gateway-with-an-outdated-catalog-is-ready.md) [asks the other gateways](../../internal/cluster/serving/isolation.go) only about collections that this one has open. It never asks about a name that its catalog lacks.

## Fix

A gateway that has heard of a newer catalog, and has been unable to read it for a second, [asks the others](../../internal/cluster/serving/isolation.go) which collections were created since its own.
It is unready while one of them can read any of those.

## Tests

`test_gateway_that_cannot_learn_of_a_new_collection_is_not_ready`.

## Cost

One more call to each gateway, four times a second, from a gateway in this state.
