# Bug 401: a write is decoded by an old definition

State: fixed

Found by: independent tests of the log and of a marketplace's use

## How it showed

A gateway that was paused over a change lost an added field's value, deleted the wrong rows, forwarded a delete after forwarding had ended, or half applied a batch with a banned key.

## Cause

Writes carried only the routing part of the epoch, and the check before forwarding carried none. The check of bans trusted a gateway that had no leases.

## Fix

[A write carries the epoch that decoded it](../cluster/writes-carry-their-epoch.md). Bans are checked unless the gateway holds its leases and knows of none.

## Tests

The cases L3, L4 and L9 in `test/regression/test_log_finds.py`, and M4, M8 and M15 in `test/regression/test_market_finds.py`.
`test/regression/test_definitions.py` crosses seven writes with ten changes. Its steady writers show that a write which only some shards took applies once, and is counted.
The simulator's `TestDefinitions` changes the definition under faults. It fails if leaders ignore the epoch, or if a repeat gets a new name.

## Cost

It is part of [what all these fixes cost](../performance/cost-of-the-fixes-after-9c5d3a5.md). A write that meets a change waits for the catalog. A forwarded ban or conditional delete takes one more round trip.
