# Bug 48: one query node that lagged stopped all inserts

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With one query node of three paused, reloading, slow to load, cut off from the store or out of disk, the backlog filled and inserts
were refused, although every region had another copy.

## Cause

The floor rose only to the oldest view that any owner relied on. A node that could load nothing was seldom given up, because the
compaction of a region that it lacked counted as progress. Once it had lost its regions it seemed well, and was given new ones.

## Fix

See [lag.go](../../internal/role/coordinator/planner/lag.go).

- A shard says in its answer to the planner's poll when it holds a quarter of its limit. From then on the floor passes an owner that
  has been behind for 1 s, or 5 s if it answers during a bulk load. Otherwise the floor passes it after 30 s.
- A view is still published only when every region has a loaded copy, so the logs are never trimmed for a view that nobody serves.
- A node that for 10 s reports a failure to load, or serves none of its regions, is emptied as a drained one is. It gets no regions for
  a minute, doubling up to 16. This does not apply if over a third of the nodes struggle, if a third are already treated so, or if too few others are left.
- A compacted region counts as progress only if the node has loaded something meanwhile.
- The coordinator reports `query_node_behind` after 10 s, with the node's own error.

## Tests

`TestTheFloorPassesALaggingCopyWhileTheLogsAreFilling`, `TestTheFloorPassesALaggingCopyInTheEndThoughTheLogsHaveRoom`,
`TestTheFloorNeverPassesTheOnlyCopy` and `TestANodeThatCannotLoadGivesUpItsRegionsAndIsTriedAgainLater`. On real processes:
`test_inserts_go_on_while_one_query_node_is_paused`, `test_inserts_go_on_while_the_store_is_slow_for_one_query_node`,
`test_one_query_node_that_cannot_load` and `test_inserts_go_on_when_one_node_loses_the_store[query_node]`.

## Cost

While an owner is passed over, its regions have one servable copy. If that is lost too, reads fail until a node has loaded them, where
before they could fall back on an older view. `Backlog` and `Prepared` each gain a field (protocol version 29). Speed was not measured.

## Review

See the [independent review](../reviews/review-of-progress.md) of these fixes.
