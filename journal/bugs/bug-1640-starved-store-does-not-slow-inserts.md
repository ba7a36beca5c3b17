# Bug 1640: a starved store slows inserts late or never

State: fixed

Found by: the rig's `large` scenario.

## How it showed

While the store took 1.2 times the bytes that were inserted, inserts were often not slowed within 40 s, and the frontier grew 45 to 58 s old. Every answer was right.

## Cause

Since seals go from node to node, later intervals upload beside the oldest, and views came over 10 s apart. The planner took that for an outage, which the logs are meant to ride out.
It also counted only the intervals that had begun, and none begins while four are being written. Meanwhile every slow job was hedged, and compaction went on, which took most of what the store had left.

## Fix

Slow uploads now show that seals are running, for 30 s, and the [backlog](../../internal/role/coordinator/planner/throttle.go) includes the writes that wait for an interval.
While the store is [starved](../../internal/role/coordinator/planner/starved.go), hedges and timeouts come later and compaction yields. [The journal](../handoff/one-copy-from-the-writer.md#a-starved-store) has the figures.

## Tests

`TestAStarvedStoreSlowsInsertsThoughViewsAreFarApart`, and the others in its file.
