# Bug 2102: On a store of limited bandwidth, seals never finished

State: fixed

Found by: an independent test of the limits, as L1. 9f9d0494 has it too.

## How it showed

Six collections had 10 MB each to seal, and the store took 4 MB a second. After two minutes nothing was sealed, although the nodes had uploaded 520 MB.

## Cause

A seal was hedged after about a second and given up after ten hedge delays, whatever it was doing. All three replicas of every shard then uploaded at once, each got too small a share, and all the work was thrown away.
The earlier cure for a starved store stretched those times only after some seal had succeeded, which here none did.

## Fix

The coordinator [asks a slow attempt's node](../../internal/role/coordinator/progress.go) how many bytes it has moved. An attempt that moves is neither hedged nor timed out.
That holds for seals and for every job of an index node but a bulk import's. [The design](../handoff/deadlines-on-progress.md) has the exceptions.

## Tests

`test_seal_that_takes_long_to_upload_is_finished`, `TestASealIsHedgedOnlyOnceItStopsMoving` and `TestAMovingSealIsTriedOnOneMoreNodeWhenTheLogsAreFilling`.
The original case failed after 120 s with nothing sealed, and now passes in 68 s, set-up included.

## Cost

A new kind of message, 254, from cluster version 38. Until the version is raised the old deadlines apply. It is sent only for attempts that last over a third of their hedge delay.
A node with a slow link now keeps its seals until the logs begin to fill, where it lost them after a second or so.

A store that is a folder shows no progress within one file, so its deadlines are as they were.
