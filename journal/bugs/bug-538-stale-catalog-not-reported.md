# Bug 538: A gateway that missed a drop did not report its stale catalog

State: fixed

Found by: a run of CI on a busy machine.

## How it showed, and its cause

`TestADropBindsNodesThatCannotReadTheStore` failed once with "gave up waiting for gateway-2 to report catalog_stale". The gateway refused every call, as it should.
We first blamed this bug, which is real, but probably not that failure's cause: see [the flaky tests](../testing/flaky-tests.md#after-9c5d3a5).
A gateway reported the problem only if the collection's logs had told it of the change. If the drop finishes while the gateway is stalled, those logs are gone.

## Fix

A gateway also reports the problem when etcd has announced a catalog that it has failed to read for 2 s.

## Tests

`TestADropBindsAGatewayThatWasPaused`, whose gateway often misses the drop, now waits for the report.

## Cost

None.
